//! `cluster.toml`: which processes a cluster has, and where they listen.
//!
//! After the lock, it is the first thing written in an empty directory, and what marks the directory as ours. Only
//! `up` and `remove-disk` change it, by renaming a new one into place. It names every process that may be running.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shoal_format::Settings;

use crate::config::{Config, Written, read_toml};
use crate::identity;

pub const FILE: &str = "cluster.toml";
pub const LOCK: &str = "lock";
pub const KEYS: &str = "keys";
/// The most stores, and the most servers: each has that many ports.
pub const MAX_PER_ROLE: usize = 100;
/// Above the numbers of all nodes.
const FIRST_STANDBY: usize = 0xf000;
/// Above the groups that people are given.
const FIRST_GROUP: u32 = 0x7000_0000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Store,
    Server,
    Node,
    /// The second store of a pair. In [`Process`](crate::Process) it is whichever of the two doesn't serve.
    StandbyStore,
}

impl Role {
    /// Each needs those before it.
    pub const ALL: [Role; 4] = [Role::Store, Role::StandbyStore, Role::Server, Role::Node];
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Role::Store => "store",
            Role::Server => "server",
            Role::Node => "node",
            Role::StandbyStore => "standby-store",
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Name {
    pub role: Role,
    pub index: usize,
}

impl Name {
    /// One of its own, which stays the same when the cluster grows.
    fn number(self) -> u32 {
        let first =
            if self.role == Role::StandbyStore { FIRST_STANDBY } else { self.role as usize * MAX_PER_ROLE };
        (first + self.index) as u32
    }

    pub fn as_role(self, role: Role) -> Self {
        Self { role, ..self }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.role, self.index)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// Until this is set nothing has been stored, so `up` may start afresh.
    pub formatted: bool,
    pub program: PathBuf,
    pub stores: usize,
    /// Those of them whose disks were removed from the volume.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub removed: BTreeSet<usize>,
    /// The addresses of disks that somebody else runs. A cluster has those or stores of its own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outside: Vec<String>,
    /// Added disks that `up` was last told of. They are forgotten when the site changes, since this may then be a copy.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added: Vec<String>,
    /// The named copy that the disks are, if they aren't the volume itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy: Option<String>,
    /// The directory was copied or moved, and hasn't been up since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_moved: bool,
    pub servers: usize,
    pub nodes: usize,
    /// For the processes that are started from now on.
    #[serde(default)]
    pub watch: Watch,
    pub options: Options,
    pub site: Site,
}

/// What all the processes must agree on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Options {
    pub tls: bool,
    pub power_loss: bool,
    #[serde(default)]
    pub own_groups: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_fsync_saves: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub standby_stores: bool,
    /// Each `name=value`.
    pub settings: Vec<String>,
}

/// What the processes do for an operator. They need not agree on it.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Watch {
    pub no_metrics: bool,
    pub json_logs: bool,
}

/// Where a cluster listens.
///
/// A dead process must get its port back, and meanwhile nothing holds it. Ports of 127.0.0.1 would
/// go to outgoing connections and other clusters. So each cluster draws a loopback address of its
/// own, and ports below the ephemeral range: two clash with odds of one in a billion.
///
/// For metrics, all its processes have one port, each at an address of its own after the cluster's.
/// A thousand ports in a row would often include one that some program has taken on every address.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    host: Ipv4Addr,
    first_port: u16,
    /// The directory's, so that a copy of a cluster can tell that it must move.
    inode: u64,
    /// Likewise, since a snapshot has the same inodes. Format 8 didn't record it.
    path: Option<String>,
    /// The [`identity`] of its lock, since a snapshot may be at the same path. Earlier builds didn't record it.
    lock: Option<String>,
}

impl Site {
    /// False for a copy of the directory that this was chosen for, and for one that has moved. `dir` is canonical.
    pub fn is_of(&self, dir: &Path) -> Result<bool> {
        Ok(self.inode == dir.metadata()?.ino()
            && self.path.as_ref().is_none_or(|path| *path == dir.to_string_lossy())
            && !self.is_copied_to(dir))
    }

    /// Whether `dir` is known to be another directory, and not the same under a new name.
    pub fn is_copied_to(&self, dir: &Path) -> bool {
        self.lock.as_ref().is_some_and(|lock| !identity::of(&dir.join(LOCK)).is_ok_and(|it| it == *lock))
    }

    /// Whether `file`, in a copy at `dir`, is the very one that the original has.
    pub fn shares(&self, dir: &Path, file: &Path) -> bool {
        let original = self.path.as_ref().and_then(|path| fs::canonicalize(path).ok()).filter(|it| it != dir);
        let theirs = original.zip(file.strip_prefix(dir).ok()).map(|(original, rest)| original.join(rest));
        theirs.and_then(|it| identity::of(&it).ok()).is_some_and(|it| identity::of(file).ok() == Some(it))
    }

    pub fn is_of_earlier_release(&self) -> bool {
        self.lock.is_none()
    }

    /// Keeps `old` if it can, since nodes that we didn't start may be waiting there. But what an earlier build
    /// recorded is as true of a snapshot, and an upgrade may well be rehearsed on one.
    pub fn choose(dir: &Path, old: Option<Site>) -> Result<Self> {
        let (inode, path) = (dir.metadata()?.ino(), Some(dir.to_string_lossy().into_owned()));
        let lock = Some(identity::of(&dir.join(LOCK))?);
        let draw = || Site {
            host: Ipv4Addr::from_bits(rand::random_range(0x7f01_0001..0x7ffe_ffff)),
            first_port: rand::random_range(11_000..32_000),
            inode,
            path: path.clone(),
            lock: lock.clone(),
        };
        let is_free = |site: &Site| {
            let mut ports = (site.first_port..).take(2 * MAX_PER_ROLE + 1);
            ports.all(|port| TcpListener::bind((site.host, port)).is_ok())
        };
        let old = match old {
            Some(old) if !old.is_of_earlier_release() && old.is_of(dir)? => Some(old),
            _ => None,
        };
        let found = old.into_iter().chain(std::iter::repeat_with(draw).take(100)).find(is_free);
        found.context("can't listen on any address in 127.0.0.0/8; is the loopback interface up?")
    }
}

impl Manifest {
    pub fn load(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(FILE);
        let loaded = path
            .try_exists()
            .map_err(Into::into)
            .and_then(|there| there.then(|| read_toml(&path)).transpose());
        let mut loaded: Option<Self> = loaded.with_context(|| format!("can't use {}", path.display()))?;
        if let Some(manifest) = &mut loaded {
            // Only `up` writes the file, so a setting that we refuse is one that an earlier build took.
            let mut settings = Settings::default();
            manifest.options.settings.retain(|assignment| settings.set(assignment).is_ok());
        }
        Ok(loaded)
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        replace(&dir.join(FILE), self)
    }

    /// Whether `dir` has a cluster, or nothing but what a new file system or an interrupted `up` leaves.
    pub fn may_use(dir: &Path) -> Result<bool> {
        let unfinished = Path::new(FILE).with_extension(UNFINISHED);
        let names = fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
        let is_vacant = names.iter().all(|name| name == "lost+found" || name == LOCK || *name == unfinished);
        // Afterwards, since another `up` may be filling it.
        Ok(is_vacant || Self::load(dir)?.is_some())
    }

    pub fn named(&self, role: Role) -> impl Iterator<Item = Name> + use<> {
        let count = match role {
            Role::StandbyStore if !self.options.standby_stores => 0,
            Role::Store | Role::StandbyStore => self.stores,
            Role::Server => self.servers,
            Role::Node => self.nodes,
        };
        let removed = if matches!(role, Role::Store | Role::StandbyStore) {
            self.removed.clone()
        } else {
            BTreeSet::new()
        };
        (0..count).filter(move |index| !removed.contains(index)).map(move |index| Name { role, index })
    }

    pub fn names(&self) -> impl Iterator<Item = Name> {
        Role::ALL.into_iter().flat_map(|role| self.named(role))
    }

    pub fn address(&self, name: Name) -> Option<String> {
        let (host, offset) = match name.role {
            Role::Store => (self.site.host, name.index),
            Role::StandbyStore => (Ipv4Addr::from_bits(self.site.host.to_bits() + 1), name.index),
            Role::Server => (self.site.host, MAX_PER_ROLE + name.index),
            Role::Node => return None,
        };
        Some(format!("{host}:{}", usize::from(self.site.first_port) + offset))
    }

    /// That of the disk which this store, and its standby if it has one, are for.
    fn disk_address(&self, store: Name) -> Option<String> {
        let (first, second) = (self.address(store)?, self.address(store.as_role(Role::StandbyStore))?);
        Some(if self.options.standby_stores { shoal_disk::pair_address(&first, &second) } else { first })
    }

    pub fn metrics_address(&self, name: Name) -> Option<String> {
        let host = Ipv4Addr::from_bits(self.site.host.to_bits() + name.number());
        let port = usize::from(self.site.first_port) + 2 * MAX_PER_ROLE;
        (!self.watch.no_metrics && host.is_loopback()).then(|| format!("{host}:{port}"))
    }

    pub fn group(&self, name: Name) -> Option<u32> {
        self.options.own_groups.then_some(FIRST_GROUP + name.number())
    }

    pub fn config(&self, dir: &Path) -> Result<Config> {
        self.written().resolve(dir)
    }

    pub fn save_config(&self, path: &Path) -> Result<()> {
        replace(path, &self.written())
    }

    fn written(&self) -> Written {
        let Options { tls, settings, .. } = &self.options;
        let pairs = settings.iter().filter_map(|assignment| assignment.split_once('='));
        // A mount sizes its cache as if it had the machine to itself, with a few others at most.
        let share = crate::data_cache_bytes(self.named(Role::Node).count());
        let share = (share < crate::data_cache_bytes(1)).then(|| share.to_string());
        let pairs = share.iter().map(|share| ("data_cache_bytes", share.as_str())).chain(pairs);
        Written {
            stores: self
                .named(Role::Store)
                .filter_map(|name| self.disk_address(name))
                .chain(self.outside.clone())
                .chain(self.added.clone())
                .collect(),
            keys: tls.then(|| KEYS.into()),
            tls: Some(*tls),
            copy: self.copy.clone(),
            settings: pairs.map(|(name, value)| (name.to_owned(), value.into())).collect(),
            ..Written::default()
        }
    }
}

const UNFINISHED: &str = "new";

/// Atomically and durably.
fn replace(path: &Path, contents: &impl Serialize) -> Result<()> {
    replace_text(path, &toml::to_string(contents)?)
}

pub fn replace_text(path: &Path, text: &str) -> Result<()> {
    let write = || -> Result<()> {
        let new = path.with_extension(UNFINISHED);
        // What is there may be a link, from a time when others could write the directory.
        let _ = fs::remove_file(&new);
        let mut file = crate::files().write(true).create_new(true).open(&new)?;
        write!(file, "# Written by `shoal up`.\n{text}")?;
        file.sync_all()?;
        fs::rename(new, path)?;
        Ok(File::open(path.parent().unwrap_or(path))?.sync_all()?)
    };
    write().with_context(|| format!("can't write {}", path.display()))
}
