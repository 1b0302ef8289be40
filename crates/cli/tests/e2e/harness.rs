//! A scratch directory with a cluster in it, which is cleaned up whatever happens.
//!
//! A test that hangs on a mount can't save itself, and one that is killed runs no destructor. So a
//! watchdog process takes the cluster down when the test ends, dies, or has run for too long.
//!
//! Clusters that share a disk wait for each other's flushes, so each test's outcome would depend on its
//! neighbours. They are kept in memory where there is room, except by tests of faults: those must strike
//! while a flush takes time.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::sys::statvfs::statvfs;
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

pub const SHOAL: &str = env!("CARGO_BIN_EXE_shoal");

/// Far longer than any test takes, even on a busy machine.
const TIME_LIMIT: Duration = Duration::from_secs(240);

/// So that only a sync can have saved anything.
pub const NO_TIMED_COMMITS: &str = "--set commit_interval=1h --set lock_idle_time=1h";

const MEMORY: &str = "/dev/shm";
/// Several of the largest volumes at once.
const ROOM: u64 = 8 << 30;

const WATCHDOG: &str = r#"
    timeout "$2" cat
    hung=$?
    "$1" down --dir D
    findmnt -rno TARGET | grep -F "$PWD/" | xargs -rn1 umount -clf
    exit $hung
"#;

/// Commands run in the scratch directory, where the cluster's directory is `D`.
pub struct Scratch {
    dir: TempDir,
    watchdog: Child,
}

impl Scratch {
    pub fn new() -> Self {
        let has_room = statvfs(MEMORY).is_ok_and(|fs| fs.blocks_available() * fs.fragment_size() >= ROOM);
        if has_room { Self::under(Path::new(MEMORY)) } else { Self::on_disk() }
    }

    pub fn on_disk() -> Self {
        Self::under(&std::env::temp_dir())
    }

    fn under(parent: &Path) -> Self {
        let dir = tempfile::Builder::new().prefix("shoal-test-").tempdir_in(parent).unwrap();
        let mut watchdog = Command::new("sh");
        watchdog
            .args(["-c", WATCHDOG, "watchdog", SHOAL, &TIME_LIMIT.as_secs().to_string()])
            .current_dir(&dir);
        watchdog.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        Self { watchdog: watchdog.spawn().unwrap(), dir }
    }

    /// After `shoal up --dir D` with these flags.
    pub fn up(flags: &str) -> Self {
        Self::new().with_cluster(flags)
    }

    pub fn with_cluster(self, flags: &str) -> Self {
        self.ok(&format!("shoal up --dir D {flags}"));
        self
    }

    pub fn path(&self, relative: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(relative)
    }

    /// A bash script with the `shoal` under test on its path, which stops at the first failure.
    fn command(&self, script: &str) -> Command {
        let path =
            format!("{}:{}", Path::new(SHOAL).parent().unwrap().display(), std::env::var("PATH").unwrap());
        let mut command = Command::new("timeout");
        command
            .args(["-k", "10", &TIME_LIMIT.as_secs().to_string(), "bash", "-euo", "pipefail", "-c"])
            .arg(script);
        command.current_dir(&self.dir).env("PATH", path).env("RUST_BACKTRACE", "1").env_remove("SHOAL_LOG");
        command.env("SHOAL_STATE_DIR", self.path("server-state"));
        command.stdin(Stdio::null());
        command
    }

    pub fn run(&self, script: &str) -> Output {
        self.command(script).output().unwrap()
    }

    /// What a script that must succeed prints.
    #[track_caller]
    pub fn ok(&self, script: &str) -> String {
        let Output { status, stdout, stderr } = self.run(script);
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        assert!(status.success(), "`{script}` ended with {status}:\n{stdout}{stderr}");
        stdout
    }

    #[track_caller]
    pub fn json(&self, script: &str) -> Value {
        serde_json::from_str(&self.ok(script)).unwrap()
    }

    /// The script must exit with `code`, and print nothing but one line that has `reason` in it.
    #[track_caller]
    pub fn refuses(&self, script: &str, code: i32, reason: &str) {
        let Output { status, stdout, stderr } = self.run(script);
        let said = String::from_utf8_lossy(&stderr);
        assert_eq!((status.code(), &stdout[..]), (Some(code), &b""[..]), "`{script}` said: {said}");
        let is_clear = said.lines().count() == 1 && said.starts_with("shoal: ") && said.contains(reason);
        assert!(is_clear, "`{script}` should say {reason:?} in one line, but said: {said}");
    }

    /// Runs `shoal` with these arguments in the background, and waits until it is ready.
    pub fn daemon(&self, name: &str, arguments: &str) -> Daemon {
        let script = format!("exec shoal {arguments} --pid-file {name}.pid 2>> {name}.log");
        let _ = fs::remove_file(self.path(format!("{name}.pid")));
        let mut daemon = Daemon(self.command(&script).stdout(Stdio::null()).spawn().unwrap());
        eventually(|| {
            assert_eq!(daemon.0.try_wait().unwrap(), None, "{name} exited");
            let record = fs::read_to_string(self.path(format!("{name}.pid"))).ok()?;
            record.contains(r#""ready":true"#).then_some(())
        });
        daemon
    }

    /// A store on a port of the kernel's choosing, and its address.
    pub fn store(&self, name: &str, size: &str, flags: &str) -> (Daemon, String) {
        let store =
            self.daemon(name, &format!("store --disk {name} --size {size} --listen 127.0.0.1:0 {flags}"));
        let address = self.ok(&format!("grep -o '127.0.0.1:[0-9]*' {name}.log | tail -n 1"));
        (store, address.trim().to_owned())
    }

    pub fn status(&self) -> Value {
        self.json("shoal status --dir D --json")
    }

    pub fn ps(&self) -> Vec<Value> {
        serde_json::from_value(self.json("shoal ps --dir D --json")).unwrap()
    }

    pub fn process(&self, name: &str) -> Value {
        self.ps().into_iter().find(|process| process["name"] == name).unwrap()
    }

    /// The names of the processes of which `ps` says that `field` is true.
    pub fn those(&self, field: &str) -> Vec<String> {
        let chosen = self.ps().into_iter().filter(|process| process[field] == true);
        chosen.map(|process| process["name"].as_str().unwrap().to_owned()).collect()
    }

    /// Waits until there is one.
    pub fn leader(&self) -> String {
        eventually(|| self.those("leader").pop())
    }

    #[track_caller]
    pub fn await_exit(&self, name: &str) {
        eventually(|| (self.process(name)["alive"] == false).then_some(()));
    }

    /// To all of them at once. `SIGSTOP` takes a moment to reach every thread, and this waits for that.
    pub fn signal(&self, names: &[impl AsRef<str>], signal: Signal) {
        let pid = |name: &str| Pid::from_raw(self.process(name)["pid"].as_i64().unwrap() as i32);
        let pids: Vec<_> = names.iter().map(|name| pid(name.as_ref())).collect();
        pids.iter().for_each(|pid| kill(*pid, signal).unwrap());
        for (name, pid) in names.iter().zip(pids).filter(|_| signal == Signal::SIGSTOP) {
            // A node's thread may be waiting in the kernel for its own mount. It stops if it ever gets out.
            let still = if name.as_ref().starts_with("node") { "TD" } else { "T" };
            eventually(|| {
                let states = thread_states(pid);
                (states.contains(&'T') && states.iter().all(|state| still.contains(*state))).then_some(())
            });
        }
    }

    pub fn mounts(&self) -> usize {
        let table = fs::read("/proc/self/mountinfo").unwrap();
        let name = self.dir.path().file_name().unwrap().to_str().unwrap();
        String::from_utf8_lossy(&table).lines().filter(|line| line.contains(name)).count()
    }

    /// Stops the cluster, and gives the checker's report, which must be clean.
    #[track_caller]
    pub fn down_and_check(&self) -> Value {
        self.ok("shoal down --dir D");
        assert_eq!((self.those("alive"), self.mounts()), (vec![], 0));
        self.json("shoal check --dir D --json")
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes its input.
        let hung = !self.watchdog.wait().is_ok_and(|status| status.success());
        if hung || std::thread::panicking() {
            eprintln!("{}", String::from_utf8_lossy(&self.run("tail -n 30 *.log D/log/*.log").stdout));
            // `tests/isolated` copies the logs, and removes the rest.
            let has_record = ["record", "D/record"].iter().any(|record| self.path(record).exists());
            self.dir.disable_cleanup(has_record || std::env::var_os("KEEP_LOGS").is_some());
        }
        assert!(!hung || std::thread::panicking(), "the watchdog took the cluster down");
    }
}

fn thread_states(pid: Pid) -> Vec<char> {
    let state = |task: fs::DirEntry| {
        fs::read_to_string(task.path().join("status")).ok()?.split_once("State:\t")?.1.chars().next()
    };
    fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().filter_map(state).collect()
}

/// Stopped when dropped.
pub struct Daemon(Child);

impl Daemon {
    /// Whether it exits with 0 on SIGTERM.
    pub fn stop(&mut self) -> bool {
        if let Ok(None) = self.0.try_wait() {
            let _ = kill(Pid::from_raw(self.0.id() as i32), Signal::SIGTERM);
        }
        self.0.wait().is_ok_and(|status| status.success())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.stop();
    }
}

#[track_caller]
pub fn eventually<T>(mut check: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(start.elapsed() < TIME_LIMIT / 2, "it never happened");
        std::thread::sleep(Duration::from_millis(20));
    }
}
