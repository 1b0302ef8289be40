//! `mount.shoal`, which `mount -t shoal` and fstab run: this program by another name. It turns mount(8)'s
//! options into flags for `shoal mount --background`.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::fs::StatVfsMountFlags;
use shoal_cluster::Config;
use shoal_format::Settings;
use shoal_fuse::Restrictions;

use crate::Exit;
use crate::mount::volume_name;

pub const NAME: &str = "mount.shoal";

/// mount(8)'s exit code for a mount that failed.
const MOUNT_FAILED: u8 = 32;
/// For mount(8) and systemd, or what we do anyway.
const IGNORED: &[&str] = &[
    "defaults",
    "rw",
    "auto",
    "noauto",
    "_netdev",
    "nofail",
    "nouser",
    "noatime",
    "nodiratime",
    "relatime",
    "async",
    "suid",
    "dev",
    "exec",
];

/// Mount a Shoal volume, for `mount -t shoal` and fstab
#[derive(Parser)]
#[command(name = NAME, version, after_help = "In /etc/fstab:
  /etc/shoal/shoal.toml /mnt/archive shoal _netdev,wait 0 0")]
pub struct Helper {
    /// A configuration file by its absolute path, or the stores as HOST:PORT,HOST:PORT
    volume: String,
    /// The directory to mount on. A live mount of this volume there is left alone, and a dead one is replaced
    at: PathBuf,
    /// ro, nosuid, nodev, noexec and remount; any flag of `shoal mount`, such as wait or name=NAME; and any
    /// setting, such as node_cache_bytes=64MiB
    #[arg(short, value_name = "OPTIONS", value_delimiter = ',')]
    options: Vec<String>,
    /// Do nothing
    #[arg(short)]
    fake: bool,
    #[arg(short, short_aliases = ['s', 'v'], hide = true, action = clap::ArgAction::Count)]
    no_matter: u8,
}

impl Helper {
    pub fn is_called() -> bool {
        std::env::args_os().next().is_some_and(|name| Path::new(&name).ends_with(NAME))
    }

    pub fn run(self) -> Result<()> {
        if self.fake { Ok(()) } else { self.mount().map_err(|error| Exit::with(MOUNT_FAILED, error)) }
    }

    fn mount(&self) -> Result<()> {
        let volume = if self.volume.starts_with('/') { "--config" } else { "--store" };
        let mut flags: Vec<OsString> = vec![volume.into(), (&self.volume).into()];
        let has = |name| self.options.iter().any(|option| option == name);
        let restrictions =
            Restrictions { ro: has("ro"), nosuid: has("nosuid"), nodev: has("nodev"), noexec: has("noexec") };
        if has("remount") {
            return shoal_fuse::remount(&self.at, restrictions)
                .with_context(|| format!("can't set the options of {}", self.at.display()));
        }
        let _ = shoal_fuse::abort_if_abandoned(&self.at);
        // `mount -a` can't tell, since the kernel has our source as a loop device.
        if shoal_cluster::is_mounted(&self.at)? {
            return self.check_present(restrictions);
        }
        for option in &self.options {
            if Settings::default().set(option).is_ok() {
                flags.extend(["--set".into(), option.into()]);
            } else if !IGNORED.contains(&&**option) && !option.starts_with("x-") {
                flags.push(format!("--{option}").into());
            }
        }
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["mount", "--background"]).args(flags).arg("--").arg(&self.at);
        let ended = command.stdout(Stdio::null()).output()?;
        let said = String::from_utf8_lossy(&ended.stderr);
        ensure!(ended.status.success(), "{}", said.trim().trim_start_matches("shoal: "));
        Ok(())
    }

    /// Fails unless the live mount that is there is what was asked for. Another user's lets us read no attribute.
    fn check_present(&self, wanted: Restrictions) -> Result<()> {
        let stores = match self.volume.starts_with('/') {
            true => Config::load(self.volume.as_ref())?.stores,
            false => self.volume.split(',').map(Into::into).collect(),
        };
        let (at, mut volume) = (self.at.display(), vec![0; 64 << 10]);
        let len = rustix::fs::getxattr(&self.at, shoal_fuse::VOLUME_XATTR, &mut volume[..]).unwrap_or(0);
        ensure!(
            volume[..len] == *volume_name(&stores).as_bytes(),
            "{at} already has a mount, which isn't of these stores; unmount that first"
        );
        let flags = rustix::fs::statvfs(&self.at)?.f_flag;
        let lacks = |is_wanted: bool, flag| is_wanted && !flags.contains(flag);
        let differs = wanted.ro != flags.contains(StatVfsMountFlags::RDONLY)
            || lacks(wanted.nosuid, StatVfsMountFlags::NOSUID)
            || lacks(wanted.nodev, StatVfsMountFlags::NODEV)
            || lacks(wanted.noexec, StatVfsMountFlags::NOEXEC);
        ensure!(!differs, "{at} is already mounted with other options; unmount it first, or add `remount`");
        Ok(())
    }
}
