//! `mount.shoal`, which `mount -t shoal` and fstab run: this program by another name. It turns mount(8)'s
//! options into flags for `shoal mount --background`.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use clap::Parser;
use nix::mount::MsFlags;
use shoal_format::Settings;

use crate::Exit;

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
const RESTRICTIONS: [(&str, MsFlags); 4] = [
    ("ro", MsFlags::MS_RDONLY),
    ("nosuid", MsFlags::MS_NOSUID),
    ("nodev", MsFlags::MS_NODEV),
    ("noexec", MsFlags::MS_NOEXEC),
];

/// Mount a Shoal volume, for `mount -t shoal` and fstab
#[derive(Parser)]
#[command(name = NAME, version, after_help = "In /etc/fstab:
  /etc/shoal/shoal.toml /mnt/archive shoal _netdev,wait 0 0")]
pub struct Helper {
    /// A configuration file by its absolute path, or the stores as HOST:PORT,HOST:PORT
    volume: String,
    /// The directory to mount on. A live mount there is left alone, and a dead one is replaced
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
        let (mut restrictions, mut remount) = (MsFlags::empty(), false);
        for option in &self.options {
            if let Some((_, flag)) = RESTRICTIONS.iter().find(|(name, _)| name == option) {
                restrictions |= *flag;
            } else if option == "remount" {
                remount = true;
            } else if Settings::default().set(option).is_ok() {
                flags.extend(["--set".into(), option.into()]);
            } else if !IGNORED.contains(&&**option) && !option.starts_with("x-") {
                flags.push(format!("--{option}").into());
            }
        }
        if remount {
            return self.restrict(restrictions);
        }
        // `mount -a` can't tell, since the kernel has our source as a loop device.
        if shoal_cluster::is_mounted(&self.at)? {
            return Ok(());
        }
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["mount", "--background"]).args(flags).arg("--").arg(&self.at);
        let ended = command.stdout(Stdio::null()).output()?;
        let said = String::from_utf8_lossy(&ended.stderr);
        anyhow::ensure!(ended.status.success(), "{}", said.trim().trim_start_matches("shoal: "));
        if restrictions.is_empty() {
            return Ok(());
        }
        self.restrict(restrictions).inspect_err(|_| drop(shoal_fuse::force_unmount(&self.at)))
    }

    fn restrict(&self, restrictions: MsFlags) -> Result<()> {
        let flags = MsFlags::MS_REMOUNT | MsFlags::MS_BIND | MsFlags::MS_NOATIME | restrictions;
        nix::mount::mount(None::<&str>, &self.at, None::<&str>, flags, None::<&str>)
            .with_context(|| format!("can't set the options of {}", self.at.display()))
    }
}
