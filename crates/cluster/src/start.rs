//! Starts processes, and waits until they are ready.

use std::fs;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use crate::manifest::{Name, Role};
use crate::opening::WITNESSES;
use crate::pid_file::{self, Life};
use crate::{Bar, Cluster, mounts, open_lock, wait_until};

/// Nothing should take this long. It only keeps a command from waiting for ever.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// How long `restart` waits for somebody else to restart the store or a server that a node needs.
pub const OUTAGE_PATIENCE: Duration = Duration::from_secs(3);

/// A killed node that takes longer than this to die is taken to be waiting on its own mount.
const DYING_TIME: Duration = Duration::from_secs(2);

/// How long a node that has been unmounted is given to end, so that another can be started.
const LEAVING_TIME: Duration = Duration::from_secs(5);

/// For stores and servers, which share the cores with hundreds of mounts that all wait for them.
const NICENESS: i32 = -15;

impl Cluster {
    /// Starts a dead process again, and returns when it is ready. Does nothing to a live one.
    ///
    /// A node can't get ready while a store or every server is down. It is then left waiting, and
    /// the restart that ends the outage waits for it instead. So any order of restarts works.
    pub fn restart(&self, name: &str) -> Result<()> {
        let lock = open_lock(&self.dir)?;
        lock.lock_shared()?;
        // An `up` may have changed the cluster since it was opened.
        let current = Self::open(&self.dir)?;
        current.ensure_formatted()?;
        current.ensure_own_addresses()?;
        let found = current.manifest.names().find(|known| known.to_string() == name);
        let name = found.with_context(|| format!("no process is called {name:?}; `shoal ps` lists them"))?;
        let started = current.start(name, &[]);
        self.reap();
        self.children.lock().append(&mut current.children.lock());
        drop(lock);

        let started = started?;
        let _waiting = Bar::spinner(format!("Waiting for {name}"));
        if !current.await_ready(name, OUTAGE_PATIENCE)? {
            tracing::warn!("{name} is started, but waits for a store or a server that is down or paused");
        } else if started && name.role != Role::Node && current.can_serve() {
            for node in current.manifest.named(Role::Node) {
                // Its own restart reports a node that fails.
                let _ = current.await_ready(node, Duration::ZERO);
            }
        }
        Ok(())
    }

    /// Whether the process had to be started. `flags` are for this start only.
    pub(crate) fn start(&self, name: Name, flags: &[String]) -> Result<bool> {
        // One starter at a time. This kind of lock is independent of the one that the process takes.
        let turn = pid_file::open(&self.pid_file(name))?;
        turn.lock()?;
        if self.is_in_service(name)? {
            return Ok(false);
        }
        self.await_death(name)?;
        let spawned = self.command(name)?.args(flags).spawn();
        let mut child = spawned.with_context(|| format!("can't run {}", self.manifest.program.display()))?;
        if name.role != Role::Node {
            // Where sessions are scheduled as groups, a process's own niceness counts only within its group.
            let _ = fs::write(format!("/proc/{}/autogroup", child.id()), NICENESS.to_string());
        }
        wait_until(PATIENCE, || self.sight(name).is_alive() || !matches!(child.try_wait(), Ok(None)));
        self.children.lock().push((name, child));
        // Explicitly, since a child that another thread is forking shares the descriptor.
        turn.unlock()?;
        Ok(true)
    }

    /// Whether it is alive. Fails for a node that outlives its mount, or its bare directory would be taken for one.
    fn is_in_service(&self, name: Name) -> Result<bool> {
        let (at, began) = (self.mount(name.index), Instant::now());
        loop {
            let seen = self.sight(name);
            if name.role != Role::Node || !seen.is_alive() || !seen.record.ready || mounts::is_listed(&at)? {
                return Ok(seen.is_alive());
            }
            ensure!(
                began.elapsed() < LEAVING_TIME,
                "{name} still runs, but nothing is mounted at {}; close the files that are open on it, or `shoal down` first",
                at.display()
            );
            wait_until(Duration::from_millis(500), || !self.sight(name).is_alive());
        }
    }

    /// Waits until a process that isn't alive has let go of all that it held.
    pub(crate) fn await_death(&self, name: Name) -> Result<()> {
        let is_gone = || self.sight(name).life == Life::Gone;
        if name.role == Role::Node && !wait_until(DYING_TIME, is_gone) {
            // Unmounting would uncover the directory, so that is the last resort.
            for mount in mounts::under(&self.mount(name.index))? {
                mount.abort().or_else(|_| mount.remove())?;
            }
        }
        ensure!(wait_until(PATIENCE, is_gone), "{name} was killed, but is stuck in the kernel");
        Ok(())
    }

    /// False if the process is paused, or is a node that nobody has been there to serve for `outage`.
    pub(crate) fn await_ready(&self, name: Name, outage: Duration) -> Result<bool> {
        let (mut seen, mut last_hope) = (self.sight(name), Instant::now());
        let settled = wait_until(PATIENCE, || {
            seen = self.sight(name);
            if seen.record.ready || !seen.is_alive() {
                return true;
            }
            if seen.life == Life::Running && (name.role != Role::Node || self.can_serve()) {
                last_hope = Instant::now();
                return false;
            }
            last_hope.elapsed() >= outage
        });
        let log = self.log(name);
        ensure!(settled, "{name} is still not ready after {PATIENCE:?}; see {}", log.display());
        if !seen.is_alive() {
            let text = fs::read(&log).unwrap_or_default();
            let text = String::from_utf8_lossy(&text);
            match text.lines().next_back().and_then(last_words) {
                Some(why) => bail!("{name} didn't start: {why}"),
                None => bail!("{name} died as it started; see {}", log.display()),
            }
        }
        Ok(seen.record.ready)
    }

    fn command(&self, name: Name) -> Result<Command> {
        let mut command = Command::new(&self.manifest.program);
        match name.role {
            Role::Store | Role::StandbyStore => {
                command.args(["store", "--disk"]).arg(self.disk(name.index));
                command.arg("--state-dir").arg(self.dir.join("stores-seen"));
                command.args(["--name", WITNESSES[0]]);
                command.args(self.manifest.options.standby_stores.then_some("--standby"));
                command.args(self.manifest.options.power_loss.then_some("--power-loss"))
            }
            Role::Server => command
                .args(["server", "--wait", "--name", WITNESSES[1], "--state-dir"])
                .arg(self.dir.join("seen")),
            Role::Node => {
                let at = self.mount(name.index);
                // A recursive one would look at what is there.
                if let Err(error) = crate::dirs().create(&at) {
                    ensure!(
                        error.kind() == io::ErrorKind::AlreadyExists,
                        "can't make {}: {error}",
                        at.display()
                    );
                }
                // The servers' notes are on this very machine.
                command.env("SHOAL_STATE_DIR", "/dev/null");
                command.args(["mount", "--wait", "--name", &name.to_string()]).arg(at);
                command.args(self.manifest.options.only_fsync_saves.then_some("--only-fsync-saves"))
            }
        };
        command.args(self.manifest.address(name).map(|address| format!("--listen={address}")));
        command.env_remove("SHOAL_METRICS");
        command.args(self.manifest.metrics_address(name).map(|address| format!("--metrics={address}")));
        command.env("SHOAL_LOG_FORMAT", if self.manifest.watch.json_logs { "json" } else { "text" });
        command.arg("--config").arg(self.config_path()).arg("--pid-file").arg(self.pid_file(name));

        let log = self.log(name);
        let log = crate::files()
            .create(true)
            .append(true)
            .open(&log)
            .with_context(|| format!("can't open {}", log.display()))?;
        command.current_dir("/").stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        if let Some(group) = self.manifest.group(name) {
            command.gid(group);
        }
        let detach = move || {
            nix::unistd::setsid()?;
            // SAFETY: neither call takes a pointer. Both may fail, at no great loss.
            unsafe {
                // Our caller may be waiting for the end of a pipe that it let us inherit.
                libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
                if name.role != Role::Node {
                    libc::setpriority(libc::PRIO_PROCESS, 0, NICENESS);
                }
            }
            Ok(())
        };
        // SAFETY: `detach` makes system calls and nothing else, so it takes no lock that the fork copied.
        unsafe { command.pre_exec(detach) };
        Ok(command)
    }
}

/// Why a process exited, if this line of its log says so.
fn last_words(line: &str) -> Option<String> {
    match serde_json::from_str::<serde_json::Value>(line) {
        Ok(entry) => entry["message"].as_str().filter(|_| entry["event"] == "exit").map(str::to_owned),
        Err(_) => line.strip_prefix("shoal: ").map(str::to_owned),
    }
}
