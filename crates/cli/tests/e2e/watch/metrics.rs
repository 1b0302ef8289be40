//! A real Prometheus scrapes a cluster, and the dashboard, the alerts and the documents are held to it.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::Value;

use super::SHORT_BACKLOG;
use crate::harness::{Scratch, eventually};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn read(path: &str) -> String {
    std::fs::read_to_string(Path::new(ROOT).join(path)).unwrap()
}

fn port_of(cluster: &Scratch, name: &str) -> SocketAddr {
    cluster.process(name)["metrics"].as_str().unwrap().parse().unwrap()
}

/// The metrics that a text names. A histogram's three count as one.
fn names_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    let names = words.filter(|word| word.starts_with("shoal_") || word.starts_with("process_"));
    names
        .map(|name| {
            ["_bucket", "_count", "_sum"].iter().find_map(|end| name.strip_suffix(end)).unwrap_or(name)
        })
        .collect()
}

struct Prometheus<'a>(&'a Scratch, SocketAddr);

impl<'a> Prometheus<'a> {
    /// With the configuration that `up` wrote, but faster.
    fn start(cluster: &'a Scratch) -> Self {
        let mut address = port_of(cluster, "store-0");
        address.set_port(address.port() + 1);
        cluster.ok(&format!(
            "sed -i 's/: [45]s$/: 500ms/' D/prometheus/prometheus.yml
            timeout 240 prometheus --config.file D/prometheus/prometheus.yml --web.listen-address {address} \
                --storage.tsdb.path samples &> prometheus.log &
            echo $! > prometheus.pid"
        ));
        Self(cluster, address)
    }

    /// Waits until the query has an answer.
    fn holds(&self, query: &str) -> Vec<Value> {
        eprintln!("{query}");
        std::fs::write(self.0.path("query"), query).unwrap();
        let ask = format!("curl -s --noproxy '*' {}/api/v1/query --data-urlencode query@query", self.1);
        eventually(|| {
            let answer: Value = serde_json::from_slice(&self.0.run(&ask).stdout).ok()?;
            assert_ne!(answer["errorType"], "bad_data", "{answer}");
            answer["data"]["result"].as_array().filter(|series| !series.is_empty()).cloned()
        })
    }
}

impl Drop for Prometheus<'_> {
    fn drop(&mut self) {
        self.0.run("kill $(cat prometheus.pid); tail -s 0.05 --pid $(cat prometheus.pid) -f /dev/null");
    }
}

#[test]
fn prometheus_scrapes_every_process_and_its_alerts_see_real_trouble() {
    let cluster = Scratch::up(&format!("--nodes 2 {SHORT_BACKLOG}"));
    let prometheus = Prometheus::start(&cluster);
    cluster.ok("cd D/mnt/1; touch {1..5}.nc; setfattr -n user.tag.k -v v {1..3}.nc; rm 5.nc
        head -c 8192 /dev/urandom > 1.nc; sync .; cat ../0/1.nc > /dev/null; shoal search . k=v");
    prometheus.holds("sum(up) == 6 and sum(shoal_leader) == 1 and count(shoal_build_info) == 6");
    for (metric, value) in [
        ("inodes_made_total", 5),
        ("inodes_deleted_total", 1),
        ("tag_changes_total", 3),
        ("written_bytes_total", 8192),
        ("search_seconds_count", 1),
        ("sync_seconds_bucket{le='+Inf'}", 1),
    ] {
        let series = prometheus.holds(&format!("shoal_node_{metric} == {value}"));
        assert_eq!((series.len(), &series[0]["metric"]["instance"]), (1, &"node-1".into()));
    }
    prometheus
        .holds("shoal_inodes == 5 and shoal_tags == 3 and ignoring (state) shoal_members{state='live'} == 2");
    prometheus.holds("shoal_store_bytes_total{op='write', role='store'} > 8192");

    let series = prometheus.holds("{job='shoal'}");
    let exported = String::from_iter(series.iter().map(|series| series["metric"]["__name__"].to_string()));
    let (exported, dashboard) = (names_in(&exported), read("monitoring/dashboard.json"));
    assert_eq!(exported, names_in(&read("docs/monitoring.md")));
    for text in [&dashboard, &read("monitoring/alerts.yml"), &read("docs/troubleshooting.md")] {
        assert_eq!(Vec::from_iter(names_in(text).difference(&exported)), [&""; 0]);
    }
    // A panel that names a wrong label would be as empty as one that names a wrong metric.
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    let targets =
        dashboard["panels"].as_array().unwrap().iter().filter_map(|panel| panel["targets"].as_array());
    for target in targets.flatten() {
        prometheus.holds(
            &target["expr"].as_str().unwrap().replace("$job", "shoal").replace("$__rate_interval", "1m"),
        );
    }

    cluster.stop_writers();
    prometheus.holds("ALERTS{alertname='ShoalWritersStopped'}");
    cluster.free_writers();
    prometheus.holds("shoal_node_wait_seconds_total{cause='backlog', instance='node-0'} > 0");

    // The new leader's first fence must count, and a process that comes back must get its port back.
    let leader = cluster.leader();
    cluster.signal(&[&leader], Signal::SIGKILL);
    prometheus.holds(&format!("ALERTS{{alertname='ShoalProcessDown', instance='{leader}'}}"));
    prometheus.holds(&format!("shoal_leader{{instance!='{leader}'}} == 1"));
    cluster.fence_a_node();
    prometheus.holds("ALERTS{alertname='ShoalNodeFenced', alertstate='firing'}");
    prometheus.holds("shoal_node_rejoins_total{instance='node-1'} > 0 and shoal_node_stalls_total > 0");
    cluster.ok(&format!("shoal restart --dir D {leader}; shoal up --dir D --nodes 3 {SHORT_BACKLOG}"));
    prometheus.holds("sum(up) == 7");
}

#[test]
fn the_alerts_pass_their_own_tests_and_each_has_its_place_in_the_runbook() {
    Scratch::new().ok(&format!(
        "cd {ROOT}/monitoring; promtool check rules --lint-fatal alerts.yml; promtool test rules alerts.test.yml"
    ));
    let [alerts, tests, runbook] =
        ["monitoring/alerts.yml", "monitoring/alerts.test.yml", "docs/troubleshooting.md"].map(read);
    let after = |label| alerts.lines().filter_map(move |line| Some(line.split_once(label)?.1));
    after("- alert: ").for_each(|alert| assert!(tests.contains(alert) && runbook.contains(alert), "{alert}"));
    let headings = runbook.to_lowercase().replace(' ', "-").replace('\'', "");
    after("troubleshooting.md#")
        .for_each(|anchor| assert!(headings.contains(&format!("##-{anchor}\n")), "{anchor}"));
}

#[test]
fn a_stranger_at_the_port_learns_only_numbers_and_takes_up_little() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok("touch D/mnt/0/secret; setfattr -n user.tag.secret -v secret D/mnt/0/secret; sync D/mnt/0");
    let say = |name, request: &[u8]| {
        let (mut stream, mut answer) = (TcpStream::connect(port_of(&cluster, name)).unwrap(), String::new());
        let _ = stream.write_all(request).and_then(|()| stream.read_to_string(&mut answer));
        answer
    };
    let scrape = |name| say(name, b"GET /metrics HTTP/1.1\r\n\r\n");
    for name in ["store-0", "server-0", "node-0"] {
        let page = scrape(name);
        assert!(
            page.ends_with("# EOF\n") && !["secret", "node-0", "/D/"].iter().any(|it| page.contains(it)),
            "{page}"
        );
        assert!(say(name, b"GET /../keys HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 404"));
        assert_eq!(say(name, &[0xff; 1 << 20]), "");
    }

    let pid = cluster.process("node-0")["pid"].clone();
    let files = || std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    let (before, port) = (files(), port_of(&cluster, "node-0"));
    let mut idlers = Vec::from_iter((0..150).map(|_| TcpStream::connect(port).unwrap()));
    idlers[0].set_nonblocking(true).unwrap();
    eventually(|| {
        assert!(files() < before + 120);
        cluster.ok("echo more >> D/mnt/0/secret; sync D/mnt/0");
        idlers[0].read(&mut [0]).ok()
    });
    assert!(scrape("node-0").contains("shoal_node_lease 1"));

    // Those that it hasn't taken yet must not fill the kernel instead.
    let flooded = port_of(&cluster, "store-0");
    let connect = |_| TcpStream::connect_timeout(&flooded, Duration::from_millis(500)).ok();
    let flood = Vec::from_iter((0..600).map_while(connect));
    for mut stream in &flood {
        let _ = stream.set_nonblocking(true).and_then(|()| stream.write_all(&[0; 1 << 17]));
    }
    let queued = cluster.ok(&format!("ss -Htn src {flooded} | awk '{{ sum += $2 }} END {{ print sum }}'"));
    assert!((1..3 << 20).contains(&queued.trim().parse::<u64>().unwrap()), "{queued}");

    cluster.ok("shoal down --dir D; shoal up --dir D --no-metrics");
    assert!(cluster.process("node-0")["metrics"].is_null() && TcpStream::connect(port).is_err());
}
