//! `top` and the progress bars, in a real terminal.

use nix::sys::signal::Signal;
use serde_json::Value;

use super::SHORT_BACKLOG;
use crate::harness::{Scratch, eventually};

/// A server of our own, which ends with its one session.
struct Tmux<'a>(&'a Scratch);

impl Tmux<'_> {
    fn run(&self, command: &str) -> String {
        self.0.ok(&format!("LC_ALL=C.UTF-8 tmux -S $PWD/tmux -f /dev/null {command}"))
    }

    fn shows(&self, text: &str) -> String {
        eventually(|| Some(self.run("capture-pane -p")).filter(|screen| screen.contains(text)))
    }
}

impl Drop for Tmux<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", String::from_utf8_lossy(&self.0.run("tmux -S $PWD/tmux capture-pane -p").stdout));
        }
        self.0.run("tmux -S $PWD/tmux kill-server");
    }
}

#[test]
fn top_follows_a_cluster_through_its_troubles_at_any_size() {
    let cluster = Scratch::up(&format!("--nodes 12 --servers 1 {SHORT_BACKLOG}"));
    let tmux = Tmux(&cluster);
    tmux.run("new -d -x 80 -y 24 'shoal top --dir D --every 100ms; echo ended with $?; sleep 240'");
    tmux.shows("Members  12 live");
    tmux.shows("read/s  search/s");
    tmux.run("send s s s s s");
    assert!(!tmux.shows("▼name").contains("node-11"));
    tmux.run("send End");
    assert!(!tmux.shows("-12 of 12").contains("node-0 "));
    tmux.run("send Home");

    cluster.stop_writers();
    tmux.shows("Writers  stopped by backlog_runs: merging is held");
    for (width, height) in [(1, 1), (20, 5), (200, 3), (3, 90), (200, 60)] {
        tmux.run(&format!("resize-window -x {width} -y {height}; sleep 0.2"));
    }
    tmux.shows("Members 1-12 of 12");
    cluster.free_writers();
    tmux.shows("Writers  run free");

    cluster.signal(&["node-7"], Signal::SIGSTOP);
    let screen = tmux.shows("silent for");
    assert!(screen.find("node-7 ").unwrap() < screen.find("node-0 ").unwrap(), "{screen}");
    cluster.signal(&["node-7"], Signal::SIGCONT);
    cluster.fence_a_node();
    tmux.shows("ago, fenced node-1: its lease is over");

    let term = cluster.status()["term"].as_u64().unwrap();
    cluster.signal(&["server-0"], Signal::SIGKILL);
    tmux.shows("Leader   no answer for");
    cluster.ok("shoal restart --dir D server-0");
    tmux.shows(&format!("term {}", term + 1));
    tmux.run("send q");
    tmux.shows("ended with 0");
    assert_eq!(tmux.run("display -p '#{alternate_on} #{cursor_flag}'"), "0 1\n");
}

#[test]
fn long_work_shows_progress_on_a_terminal_and_nowhere_else() {
    let scratch = Scratch::new();
    for (command, steps) in [
        ("up --dir D --nodes 2", &["Formatting", "Waiting for a leader", "Starting nodes", "0/2"][..]),
        ("tag set k=v -- D/mnt/0 D/mnt/1", &["Changing tags", "0 of 2 files", "Syncing"]),
        ("tag rm k < /dev/null", &["Changing tags: 0 files"]),
        ("search D/mnt/0 k=v --count", &["Counting"]),
        ("down --dir D", &["Stopping nodes", "Stopping stores"]),
        ("check --dir D", &["Checking the volume"]),
        ("bench ingest --dir D --nodes 2 --secs 1 --rate 100 --json", &["Writing", "Reading a sample back"]),
        ("bench data --dir D --nodes 2 --large 1MiB --small 8 --synced 8", &["Reading 4 KiB files"]),
        ("bench fill --dir D --nodes 1 --files 2000", &["Filling", "0 of 2,000 files"]),
    ] {
        let shown = scratch.ok(&format!("TERM=xterm script -qec 'shoal {command}' /dev/null"));
        steps.iter().for_each(|step| assert!(shown.contains(step), "no {step:?} in {shown:?}"));
        assert_eq!(scratch.ok(&format!("TERM=xterm shoal {command} 2>&1 > /dev/null")), "");
    }
}

#[test]
fn compact_can_wait_and_shows_how_far_the_leader_is() {
    let slowly = "--set compact_delay=0s --set compact_slice_entries=100 --set compact_entries_per_s=1000";
    // However many commits the files take, no lane merges them before the command does.
    let cluster = Scratch::up(&format!("--servers 1 --set compact_fan_in=1000 {slowly}"));
    let entries = |status: &Value| -> u64 {
        status["tiers"].as_array().unwrap().iter().map(|tier| tier["entries"].as_u64().unwrap()).sum()
    };
    let settle = || eventually(|| (cluster.status()["backlog"]["chunks"] == 0).then_some(()));
    cluster.ok("cd D/mnt/0; touch {1..2000}; for k in a b; do setfattr -n user.tag.$k -v x *; done; sync .");
    settle();
    cluster.ok("rm D/mnt/0/1; sync D/mnt/0");
    settle();
    let shown = cluster.ok("TERM=xterm script -qec 'shoal compact --dir D --wait' /dev/null");
    assert!(shown.contains("Compacting") && shown.contains("The index is compacted."), "{shown:?}");
    let status = cluster.status();
    assert_eq!(entries(&status), 3998, "{status}");
    assert_eq!(cluster.ok("TERM=xterm shoal compact --dir D --wait 2>&1"), "The index is compacted.\n");
}
