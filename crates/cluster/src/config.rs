//! How to reach a volume: the one file that every part of a cluster can be given.
//!
//! ```toml
//! stores = ["10.0.0.1:10809", "10.0.0.2:10809"]
//! keys = "keys"       # relative to this file; or else `tls = false`
//! copy = "drill"      # only for a named copy of the volume
//!
//! [server]            # optional, like `[store]` and `[mount]`: flags for that command
//! listen = "0.0.0.0:10810"
//!
//! [settings]          # optional
//! lease = "2s"
//! ```
//!
//! `s3.toml` beside it describes [the bucket](shoal_s3) for released files.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::select;
use nix::unistd::{getegid, geteuid};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_disk::recover::refuse_old_disks;
use shoal_disk::witness::Labelled;
use shoal_disk::{Access, Device, Volume};
use shoal_env::{Env, Keys, RealHost, Threads};
use shoal_format::Settings;
use shoal_format::status::Status;
use shoal_node::Node;

pub const DEFAULT_CONFIG: &str = "/etc/shoal/shoal.toml";

#[derive(Debug, Clone, Default, PartialEq)]
pub struct Config {
    pub stores: Vec<String>,
    /// The directory of keys, or `None` for no TLS.
    pub keys: Option<PathBuf>,
    /// The copy that is meant, or `None` for the volume itself.
    pub copy: Option<String>,
    /// The file that describes the bucket for released files. It need not exist.
    pub s3: Option<PathBuf>,
    pub settings: Settings,
}

/// A [`Config`] as it is written.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Written {
    #[serde(default)]
    pub stores: Vec<String>,
    pub keys: Option<PathBuf>,
    pub tls: Option<bool>,
    pub copy: Option<String>,
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub settings: toml::Table,
    #[serde(default, skip_serializing)]
    pub store: toml::Table,
    #[serde(default, skip_serializing)]
    pub server: toml::Table,
    #[serde(default, skip_serializing)]
    pub mount: toml::Table,
}

impl Written {
    /// `dir` is where the file is.
    pub fn resolve(self, dir: &Path) -> Result<Config> {
        let keys = match (self.keys, self.tls) {
            (_, Some(false)) => None,
            (Some(keys), _) => Some(dir.join(keys)),
            (None, _) => bail!("it names no `keys`; add them, or `tls = false` to let anybody in"),
        };
        let mut settings = Settings::default();
        for (name, value) in self.settings {
            settings.set(&format!("{name}={}", unquoted(&value)))?;
        }
        Ok(Config { stores: self.stores, keys, copy: self.copy, s3: Some(dir.join("s3.toml")), settings })
    }
}

fn unquoted(value: &toml::Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

impl Config {
    /// What the file has for `shoal store`, `server` or `mount`. A switch has no value.
    pub fn flags(path: &Path, command: &str) -> Result<Vec<(String, Option<String>)>> {
        let written: Written = read_toml(path).with_context(|| format!("can't use {}", path.display()))?;
        let section = match command {
            "store" => written.store,
            "server" => written.server,
            _ => written.mount,
        };
        let flags = section.into_iter().filter(|(_, value)| value.as_bool() != Some(false));
        Ok(flags
            .map(|(name, value)| (name.replace('_', "-"), (!value.is_bool()).then(|| unquoted(&value))))
            .collect())
    }

    pub fn load(path: &Path) -> Result<Self> {
        let load = || read_toml::<Written>(path)?.resolve(path.parent().unwrap_or(path));
        load().with_context(|| format!("can't use {}", path.display()))
    }

    /// Makes a volume on the stores, whose root directory belongs to whoever calls.
    pub fn mkfs(&self) -> Result<()> {
        ensure!(self.copy.is_none(), "a new volume is no copy; leave out --copy");
        let (env, devices) = self.connect(Threads::NODE)?;
        let _formatting = crate::Bar::spinner("Formatting");
        let owner = (geteuid().as_raw(), getegid().as_raw());
        block_on(shoal_server::mkfs_for(&env, &devices, &self.settings, owner))?;
        Ok(())
    }

    /// Starts this process's threads. No store is reached until its device is opened.
    pub fn connect(&self, threads: Threads) -> Result<(Env, Vec<Arc<dyn Device>>)> {
        let keys = self.keys.as_deref().map(Keys::load).transpose()?;
        let env = RealHost::start(threads, keys)?;
        let devices = self.devices(&env);
        Ok((env, devices))
    }

    /// Joins as a node that can reach the bucket.
    pub async fn join(&self, env: &Env, devices: &[Arc<dyn Device>], name: &str) -> shoal_node::Result<Node> {
        let node = Node::join(env, devices.into(), name, self.settings.clone()).await?;
        if let Some(file) = self.s3.as_ref().and_then(|file| std::path::absolute(file).ok()) {
            // A copied directory of `shoal up` starts without a claim, and may have the same path.
            let own_dir = file.parent().filter(|dir| dir.join(crate::manifest::FILE).exists());
            let identity = own_dir.and_then(|dir| crate::identity::of(dir).ok());
            let origin = identity.unwrap_or_else(|| file.display().to_string());
            node.attach_bucket(Arc::new(shoal_s3::S3::described_in(file)), origin.as_bytes());
        }
        Ok(node)
    }

    /// New ones, which have seen nothing yet.
    pub fn devices(&self, env: &Env) -> Vec<Arc<dyn Device>> {
        let devices = shoal_disk::devices(env, &self.stores).into_iter();
        devices.map(|device| shoal_disk::of_line(device, self.copy.clone())).collect()
    }
}

/// Asks the leader, for as long as a failover or two may take.
pub async fn status(env: &Env, devices: &[Arc<dyn Device>], settings: &Settings) -> Result<Status> {
    let mut why = "it doesn't answer".to_owned();
    let asking = async {
        loop {
            match env.timeout(3 * settings.leader_timeout, shoal_node::status(env, devices)).await {
                Ok(Ok(status)) => return Ok(status),
                // The further disks of an unclaimed copy let in only witnesses.
                Ok(Err(shoal_node::Error::Disk(error @ shoal_disk::Error::Unreachable { .. }))) => {
                    let closed = env.timeout(settings.leader_timeout, why_closed(devices)).await;
                    bail!(closed.ok().flatten().unwrap_or_else(|| error.to_string()))
                }
                Ok(Err(shoal_node::Error::Disk(error))) => bail!(error),
                Ok(Err(error)) => why = error.to_string(),
                Err(_timed_out) => {}
            }
            env.sleep(settings.heartbeat / 4).await;
        }
    };
    {
        let closed = async {
            let why = stays_closed(env, devices).await;
            // A server exits for this before it has vouched, so the disk would seem only to wait for that server.
            Err(anyhow!(
                why_mismatched(env, devices, settings.leader_timeout)
                    .await
                    .map_or_else(|| why.clone(), |first| format!("{first}. Besides, {why}"))
            ))
        };
        let (asking, closed) = (std::pin::pin!(asking), std::pin::pin!(closed));
        let mut asking = select(asking, closed).map(|first| first.factor_first().0);
        // The names of the stores and of the leader may take five seconds each.
        for _ in 0..4 {
            if let Ok(answer) = env.timeout(6 * settings.leader_timeout, &mut asking).await {
                return answer;
            }
            if !env.are_lookups_slow() {
                break;
            }
        }
    }
    for device in devices {
        if let Ok(Some(why)) =
            env.timeout(6 * settings.leader_timeout, shoal_disk::why_full(env, device.name())).await
        {
            bail!(why);
        }
        let _ = env.look_up(device.name()).await;
        let opened = env.timeout(settings.leader_timeout, device.open(Access::Observer)).await;
        ensure!(
            opened.is_ok(),
            "the store at {} doesn't answer; nothing can be done without it",
            device.name()
        );
    }
    if let Some(why) = why_none_can_lead(env, devices, settings.leader_timeout).await {
        bail!(why);
    }
    bail!("can't reach a leader: {why}; check that a `shoal server` is running")
}

async fn why_closed(devices: &[Arc<dyn Device>]) -> Option<String> {
    Labelled::first(devices).await.ok()?.why_closed().await.ok()?
}

/// If the disks aren't of one moment.
async fn why_mismatched(env: &Env, devices: &[Arc<dyn Device>], patience: Duration) -> Option<String> {
    let checking =
        async { refuse_old_disks(&Volume::open(devices, Access::Observer, 0).await.ok()?).await.err() };
    let shoal_disk::Error::Volume(why) = env.timeout(patience, checking).await.ok()?? else { return None };
    Some(why)
}

/// Resolves, with the reason, if the first disk is closed for longer than its store's restart explains.
async fn stays_closed(env: &Env, devices: &[Arc<dyn Device>]) -> String {
    let mut last = None;
    loop {
        env.sleep(Duration::from_secs(1)).await;
        match why_closed(devices).await {
            Some(why) if last.as_ref() == Some(&why) => return why,
            why => last = why,
        }
    }
}

/// Makes the checks that a server does as it starts. One that failed them has exited, and can't be asked.
async fn why_none_can_lead(env: &Env, devices: &[Arc<dyn Device>], patience: Duration) -> Option<String> {
    let volume = env.timeout(patience, Volume::open(devices, Access::Observer, 0)).await.ok()?.ok()?;
    while let Some(signpost) = env.timeout(patience, volume.signpost()).await.ok()?.ok()? {
        let _ = env.look_up(&signpost.address).await;
        match env.timeout(patience, volume.reach(signpost.label.index)).await {
            Ok(Ok(_)) => {}
            Ok(Err(shoal_disk::Error::Unreachable { .. })) | Err(_) => {
                return Some(format!(
                    "the store at {} doesn't answer, and no leader does; a server can't lead without every disk",
                    signpost.address
                ));
            }
            Ok(Err(why)) => return Some(why.to_string()),
        }
    }
    Some(env.timeout(patience, refuse_old_disks(&volume)).await.ok()?.err()?.to_string())
}

/// With errors of one line.
pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = std::fs::read_to_string(path)?;
    toml::from_str(&text).map_err(|error| {
        let before = error.span().map_or(0, |span| span.start);
        let line = 1 + text.bytes().take(before).filter(|&byte| byte == b'\n').count();
        anyhow!("line {line}: {}", error.message())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(text: &str) -> Result<Config> {
        toml::from_str::<Written>(text)?.resolve(Path::new("/etc/shoal"))
    }

    #[test]
    fn keys_are_found_beside_the_file_and_settings_take_units() {
        let config = load("keys = 'k'\n[settings]\npage_bytes = '4KiB'\nmax_locks = 7").unwrap();
        assert_eq!(config.keys.unwrap(), Path::new("/etc/shoal/k"));
        assert_eq!(config.settings, Settings { page_bytes: 4096, max_locks: 7, ..Settings::default() });
    }

    #[test]
    fn tls_is_off_only_when_the_file_says_so() {
        assert!(load("stores = ['a:1']").is_err());
        assert_eq!(load("tls = false").unwrap().keys, None);
    }
}
