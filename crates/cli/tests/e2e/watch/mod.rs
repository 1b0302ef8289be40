//! What an operator sees: `status`, `top`, the logs, progress bars and metrics.

mod logs;
mod metrics;
mod terminal;

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::{Scratch, eventually};

/// A few commits stop the writers, once merging is held. Otherwise it keeps up.
const SHORT_BACKLOG: &str = "--set backlog_runs=4 --set merge_delay=50ms";

impl Scratch {
    /// Holds merging, and has node 0 commit in the background until that has stopped it.
    fn stop_writers(&self) {
        self.signal(&[self.leader()], Signal::SIGUSR1);
        self.ok(
            "(for i in $(seq 40); do touch D/mnt/0/$i; sync D/mnt/0/$i; done; touch done) &> /dev/null &",
        );
        eventually(|| (self.status()["backlog"]["pressure"] == 1.0).then_some(()));
    }

    fn free_writers(&self) {
        self.signal(&[self.leader()], Signal::SIGUSR1);
        eventually(|| self.path("done").exists().then_some(()));
    }

    /// Pauses node 1 while it holds a lock that node 0 then needs. It has nothing to lose.
    fn fence_a_node(&self) {
        self.ok("echo old > D/mnt/1/wanted; sync D/mnt/1/wanted");
        self.signal(&["node-1"], Signal::SIGSTOP);
        self.ok("echo new > D/mnt/0/wanted");
        self.signal(&["node-1"], Signal::SIGCONT);
    }
}

#[test]
fn status_says_who_waits_for_whose_lock() {
    // A long lease, so that the paused node is waited for and never fenced.
    let cluster = Scratch::up("--nodes 3 --servers 1 --set lease=10min --set absence_timeout=10min");
    let [locked, changed] = ["locked", "changed"].map(|name| {
        cluster.ok(&format!("touch D/mnt/0/{name}; stat -c %i D/mnt/0/{name}")).trim().to_owned()
    });
    let says = |line: &str| eventually(|| cluster.ok("shoal status D/mnt/1").contains(line).then_some(()));
    cluster.ok(
        "flock D/mnt/0/locked sh -c 'touch held; until [ -e let-go ]; do sleep 0.1; done' &> /dev/null &
        until [ -e held ]; do sleep 0.05; done
        flock D/mnt/1/locked touch taken &> /dev/null &",
    );
    says(&format!("node-1 waits for a file lock on inode {locked}, held by node-0"));

    cluster.ok("echo mine > D/mnt/2/changed");
    cluster.signal(&["node-2"], Signal::SIGSTOP);
    cluster.ok("(cat D/mnt/0/changed > got; touch read) &> /dev/null &");
    says(&format!("node-0 waits to read inode {changed}, held by node-2"));
    says("2 live, 1 silent");
    let status = cluster.status();
    assert_eq!((&status["waits"][0]["wants"], &status["lock_waiters"]), (&"file_lock".into(), &2.into()));

    cluster.signal(&["node-2"], Signal::SIGCONT);
    cluster.ok("touch let-go; until [ -e taken -a -e read ]; do sleep 0.05; done");
    says("0 requests waiting");
}

#[test]
fn the_rates_add_up_to_what_was_written() {
    let cluster = Scratch::up("--nodes 2 --servers 1");
    let lines = cluster.ok("shoal top --dir D --json --every 50ms > lines &
        until [ -s lines ]; do sleep 0.05; done
        touch D/mnt/1/{1..50}; head -c 1M /dev/urandom > D/mnt/1/1; setfattr -n user.tag.k -v v D/mnt/1/{1..7}
        sync D/mnt/1; shoal search D/mnt/0 k=v > /dev/null
        seen=$(wc -l < lines)
        until [ $(wc -l < lines) -ge $((seen + 5)) ]; do sleep 0.05; done
        kill $!; head -n $((seen + 5)) lines");
    let lines: Vec<Value> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let total = |rate: &str| total(&lines, rate);
    assert_eq!(["/files", "/tag_changes", "/data_bytes", "/searches"].map(total), [50, 7, 1 << 20, 1]);
    assert!(total("/disk_written_bytes") > 1 << 20);
    for member in lines[0]["status"]["members"].as_array().unwrap() {
        let files = total(&format!("/by_member/{}/files", member["incarnation"]));
        assert_eq!(files, if member["name"] == "node-1" { 50 } else { 0 });
    }
    assert_eq!(cluster.ok("shoal top D/mnt/0 --json --every 1ms --count 3").lines().count(), 3);
    cluster.refuses("shoal top --dir D", 2, "--json");
}

#[test]
fn each_nodes_reads_and_searches_add_up_too() {
    let cluster = Scratch::up("--nodes 2 --servers 1");
    let lines = cluster.ok(r#"head -c 1M /dev/urandom > D/mnt/0/file; shoal snapshot create D/mnt/0 s
        shoal top --dir D --json --every 50ms > lines &
        shown() { until head -n -1 lines | jq -se "any(.status.members | $1)" > /dev/null; do sleep 0.05; done; }
        touch lines; shown 'all(.served)'
        wc -l D/mnt/1/{file,file,.snapshots/s/file} > /dev/null
        for i in 1 2 3; do shoal search D/mnt/0 k=v --count > /dev/null; done
        shown 'any(.served.read_bytes >= 3145728) and any(.served.searches >= 3)'
        kill $!; head -n -1 lines"#);
    let lines: Vec<Value> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    for member in cluster.status()["members"].as_array().unwrap() {
        let totals = ["read_bytes", "searches"]
            .map(|rate| total(&lines, &format!("/by_member/{}/{rate}", member["incarnation"])));
        assert_eq!(totals, if member["name"] == "node-1" { [3 << 20, 0] } else { [0, 3] });
    }
}

/// What a rate in these lines of `top` comes to.
fn total(lines: &[Value], rate: &str) -> u64 {
    let led_s = |line: &Value| line["status"]["led_s"].as_f64().unwrap();
    let amount = |pair: &[Value]| {
        Some(pair[1]["rates"].pointer(rate)?.as_f64()? * (led_s(&pair[1]) - led_s(&pair[0])))
    };
    lines.windows(2).filter_map(amount).sum::<f64>().round() as u64
}

#[test]
fn status_tells_a_silent_store_from_a_silent_leader() {
    let cluster = Scratch::up("--nodes 0 --servers 1");
    for (paused, blame) in [("server-0", "can't reach a leader"), ("store-0", "the store at")] {
        cluster.signal(&[paused], Signal::SIGSTOP);
        cluster.refuses("shoal status --config D/shoal.toml --set leader_timeout=500ms", 1, blame);
    }
}

#[test]
fn status_and_metrics_say_who_has_which_shard_and_how_far_it_lags() {
    // A long timeout, so that no server is dismissed because the machine is busy.
    let cluster = Scratch::up(
        "--nodes 1 --servers 2 --set shard_bytes=8KiB --set page_bytes=1KiB --set merge_delay=50ms \
        --set leader_timeout=20s --set lease=20s",
    );
    let list = |status: &Value, name: &str| status[name].as_array().unwrap().clone();
    let helper = eventually(|| Some(cluster.status()["servers"].get(1)?["address"].as_str()?.to_owned()));
    let standby = cluster.ps().into_iter().find(|process| process["address"] == *helper).unwrap();
    assert!(standby["role"] == "server" && standby["leader"] == false);

    // New files fill shards until the standby has merged some. With merging held, a change to every file then
    // makes those lag.
    let (leader, mut round) = (cluster.leader(), 0);
    let status = eventually(|| {
        round += 1;
        cluster.ok(&format!("touch D/mnt/0/{round}-{{1..1000}}; sync D/mnt/0"));
        eventually(|| (cluster.status()["backlog"]["runs"] == 0).then_some(()));
        cluster.signal(&[&leader], Signal::SIGUSR1);
        eventually(|| (cluster.status()["backlog"]["limits"][0]["held"] == true).then_some(()));
        cluster.ok("find D/mnt/0 -type f -exec touch {} +; sync D/mnt/0");
        let is_idle = |status: &Value| list(status, "shards").iter().all(|it| it["is_merging"] == false);
        let lags = |shard: &Value| shard["lag_s"].as_f64() > Some(0.0);
        let status = eventually(|| {
            Some(cluster.status()).filter(|it| is_idle(it) && list(it, "shards").iter().any(lags))
        });
        if list(&status, "shards").iter().any(|shard| shard["server"] == *helper && lags(shard)) {
            return Some(status);
        }
        cluster.signal(&[&leader], Signal::SIGUSR1);
        None
    });
    let shards = list(&status, "shards");
    let theirs = shards.iter().filter(|shard| shard["server"] == *helper).count();
    assert!(shards.len() > 1 && status["servers"][1]["jobs_done"].as_u64() > Some(0), "{status}");

    let text = cluster.ok("shoal status --dir D --all");
    let row = text.lines().find(|line| line.starts_with(&helper)).unwrap();
    assert_eq!(row.split_whitespace().nth(1), Some(&*theirs.to_string()), "{text}");
    let rows = text.lines().skip_while(|line| !line.starts_with("SHARD FROM INODE"));
    assert_eq!(rows.filter(|line| line.ends_with(&helper)).count(), theirs, "{text}");

    let port = cluster.process(&leader)["metrics"].as_str().unwrap().to_owned();
    let metric = |name: &str| {
        let page = cluster.ok(&format!("curl -s --noproxy '*' {port}/metrics"));
        page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<f64>().ok())
    };
    let lag = format!("shoal_server_lag_seconds{{server=\"{helper}\"}}");
    assert_eq!(metric(&format!("shoal_server_shards{{server=\"{helper}\"}}")), Some(theirs as f64));
    assert!(metric(&lag) > Some(0.0));
    for (place, shard) in shards.iter().enumerate().filter(|(_, it)| it["lag_s"].as_f64() > Some(0.0)).take(3)
    {
        assert!(metric(&format!("shoal_shard_lag_seconds{{shard=\"{place}\"}}")) > Some(0.0), "{shard}");
    }

    cluster.signal(&[&leader], Signal::SIGUSR1);
    eventually(|| (metric(&lag) == Some(0.0)).then_some(()));
    cluster.signal(&[standby["name"].as_str().unwrap()], Signal::SIGKILL);
    eventually(|| {
        (metric("shoal_helpers_dismissed_total") >= Some(1.0) && metric(&lag).is_none()).then_some(())
    });
    assert_eq!(list(&cluster.status(), "servers").len(), 1);
}
