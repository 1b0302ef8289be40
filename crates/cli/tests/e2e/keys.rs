//! `shoal keys`, with real TLS. `sim/keys.rs` has the crashes at each step.

use nix::sys::signal::Signal::SIGKILL;

use crate::harness::{Scratch, eventually};

/// The flags of a machine whose key is in the directory `name`.
fn issue(cluster: &Scratch, name: &str) -> String {
    cluster.ok(&format!("shoal keys issue --dir D {name} {name}"));
    format!("--config D/shoal.toml --keys {name}")
}

fn listed(cluster: &Scratch, name: &str) -> serde_json::Value {
    cluster.json(&format!("shoal keys list --dir D --json | grep '\"name\":\"{name}\"' | tail -n 1"))
}

#[test]
fn a_machine_is_shut_out_under_load_and_stays_out_when_all_restart() {
    let cluster = Scratch::on_disk().with_cluster("--nodes 1 --servers 2");
    let [lost, kept] = ["lost", "kept"].map(|name| issue(&cluster, name));
    cluster.ok("mkdir L K");
    let mut mounts = [("L", &lost), ("K", &kept)].map(|(at, flags)| {
        cluster.daemon(at, &format!("mount {flags} --name {at} --state-dir {at}.state {at}"))
    });
    eventually(|| (listed(&cluster, "lost")["used_by"][0] == "node L").then_some(()));

    std::thread::scope(|scope| {
        let load = "mkdir L/d; for ((i = 0; ; i++)); do echo $i > L/d/$i && sync L/d/$i || break; echo $i >> synced; done";
        let load = scope.spawn(|| cluster.ok(load));
        eventually(|| cluster.run("grep -qx 20 synced").status.success().then_some(()));
        let leader = cluster.leader();
        cluster.signal(&[&leader], SIGKILL);
        cluster.ok(&format!("until shoal keys revoke {kept} lost; do sleep 1; done"));
        cluster.refuses(&format!("shoal status {lost}"), 1, "key has been revoked");
        load.join().unwrap();
        cluster.await_exit(&leader);
        cluster.ok(&format!("shoal restart --dir D {leader}"));
    });
    eventually(|| cluster.run("grep -q 'is dead' L.log").status.success().then_some(()));
    cluster.ok("for i in $(cat synced); do [ $(cat K/d/$i) = $i ]; done; echo after > K/d/0; sync K/d/0");
    assert_eq!(mounts.each_mut().map(|mount| mount.stop()), [false, true]);
    cluster.ok("umount -cl L");

    // The store remembers by itself.
    let all = ["server-0", "server-1", "store-0"];
    cluster.signal(&all, SIGKILL);
    all.iter().for_each(|name| cluster.await_exit(name));
    cluster.ok("shoal restart --dir D store-0");
    cluster.refuses(&format!("shoal status {lost}"), 1, "key has been revoked");
    cluster.ok("shoal up --dir D");
    let qemu = |keys: &str| {
        let status = cluster.status();
        let (host, port) = status["disks"][0]["address"].as_str().unwrap().split_once(':').unwrap();
        let image = format!("driver=nbd,host={host},port={port},tls-creds=k,tls-hostname=shoal");
        let object = format!("tls-creds-x509,id=k,endpoint=client,dir={keys}");
        format!("qemu-img info --object {object} --image-opts {image} 2>&1")
    };
    cluster.ok(&qemu("kept"));
    assert!(!cluster.run(&qemu("lost")).status.success());
    assert!(cluster.ok(&format!("mkdir M; ! shoal mount {lost} M 2>&1")).contains("key has been revoked"));

    // Its name can be used again, but not its key.
    assert!(listed(&cluster, "lost")["revoked"].is_string());
    cluster.ok("shoal keys revoke --dir D lost; mv lost old");
    cluster.ok(&format!("shoal status {}", issue(&cluster, "lost")));
    cluster.refuses("shoal status --config D/shoal.toml --keys old", 1, "key has been revoked");
    cluster.down_and_check();
}

#[test]
fn stores_and_servers_run_on_their_own_keys_and_bad_input_changes_nothing() {
    let cluster = Scratch::up("--nodes 1 --servers 1 --size 2GiB --set leader_timeout=1h");
    let own = issue(&cluster, "own");
    let (_store, address) = cluster.store("added", "256MiB", "--keys own");
    cluster.ok(&format!("shoal add-disk {own} {address}"));
    let mut server =
        cluster.daemon("server", &format!("server {} --listen 127.0.0.1:0", issue(&cluster, "other")));
    eventually(|| listed(&cluster, "other")["used_by"][0].is_string().then_some(()));
    assert_eq!(listed(&cluster, "own")["used_by"][0], format!("store {address}"));

    let keys =
        || cluster.ok("shoal keys list --dir D | awk '{ print $1, $4 }'; ls -d new* 2>&1 || true; cat own/*");
    let before = keys();
    assert!(before.starts_with("NAME REVOKED\n(cluster) -\nown -\nother -\nls:"), "{before}");
    for (command, code, reason) in [
        ("issue --dir D own new", 1, "own has a key already"),
        ("issue --dir D new own", 1, "it has keys already"),
        ("issue --dir D 'a b' new", 2, "a key's name has"),
        ("issue --dir D 0123456789abcdef new", 2, "as its id is"),
        ("issue --dir D new /proc/new", 1, "can't make keys"),
        (&format!("issue {own} new new"), 1, "only the cluster's can issue"),
        ("issue --config D/shoal.toml --no-tls new new", 1, "without TLS"),
        ("revoke --dir D nobody", 1, "no key is called nobody"),
        ("revoke --dir D '(cluster)'", 1, "no key is called"),
        ("revoke --config D/shoal.toml --keys other other", 1, "this command uses"),
    ] {
        cluster.refuses(&format!("shoal keys {command}"), code, reason);
    }
    assert_eq!(keys(), before);

    // Another cluster's machine, though it trusts this one.
    let foreign = Scratch::up("--nodes 0 --servers 1");
    issue(&foreign, "own");
    cluster.ok(&format!("cp -a {} foreign; cp own/ca-cert.pem foreign", foreign.path("own").display()));
    assert!(!cluster.run("shoal status --config D/shoal.toml --keys foreign").status.success());
    assert!(server.stop());
    cluster.down_and_check();
}
