//! The daemons of a Ceph that `bench/ceph` runs. They stand in for the stores, and get their faults.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use shoal_cluster::{Process, Role};

/// As `bench/ceph` has them.
const MONITOR_PORT: u16 = 3300;
const FIRST_OSD_PORT: u16 = 6700;

pub struct Ceph {
    dir: PathBuf,
    osds: u16,
}

impl Ceph {
    pub fn open(dir: &Path) -> Result<Self> {
        let dir = fs::canonicalize(dir).with_context(|| format!("can't use {}", dir.display()))?;
        let osds = (0..).take_while(|id| dir.join(format!("osd.{id}")).is_dir()).count() as u16;
        let ceph = Self { dir, osds };
        let is_up = osds > 0 && ceph.ps().iter().all(|daemon| daemon.alive);
        ensure!(is_up, "Ceph isn't all running in {}; use `bench/ceph up`", ceph.dir.display());
        Ok(ceph)
    }

    pub fn ps(&self) -> Vec<Process> {
        let osds = (0..self.osds).map(|id| (format!("osd.{id}"), FIRST_OSD_PORT + id));
        let describe = |(name, port): (String, u16)| {
            let (pid, address) = (self.pid(&name), Some(format!("127.0.0.1:{port}")));
            let (alive, pid) = (pid.is_some(), pid.unwrap_or(0));
            Process {
                name,
                role: Role::Store,
                pid,
                alive,
                leader: false,
                mount: None,
                address,
                metrics: None,
                group: None,
            }
        };
        osds.chain([("mon.a".into(), MONITOR_PORT)]).map(describe).collect()
    }

    /// A daemon keeps its file locked.
    fn pid(&self, name: &str) -> Option<u32> {
        let file = File::open(self.dir.join(format!("{name}.pid"))).ok()?;
        let mut lock =
            libc::flock { l_type: libc::F_WRLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
        fcntl(&file, FcntlArg::F_GETLK(&mut lock)).ok()?;
        (lock.l_type != libc::F_UNLCK as libc::c_short).then_some(lock.l_pid as u32)
    }

    /// Does nothing to a live one.
    pub fn restart(&self, name: &str) -> Result<()> {
        let (kind, id) = name.split_once('.').context("that is no daemon of Ceph's")?;
        let mut command = Command::new(format!("ceph-{kind}"));
        command.args(["-i", id, "-c"]).arg(self.dir.join("ceph.conf"));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        ensure!(self.pid(name).is_some() || command.status()?.success(), "{name} didn't start");
        Ok(())
    }
}
