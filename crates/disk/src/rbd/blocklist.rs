//! Shuts clients out of Ceph, and makes sure that the whole pool knows.
//!
//! The blocklist is part of the cluster's map, which spreads lazily. Ceph's own fencing lets the fencer
//! fetch the new map, since an OSD catches up before it serves a client that has one. That protects only
//! the fencer's requests, and we hand the victim's space to *other* nodes. So we make a request of every
//! placement group, each of which follows the maps at its own pace, and judges clients by the one it has.

use std::io;

use serde_json::json;

use super::image::Image;

/// By default an entry lasts an hour, and a process that was paused for longer could write again.
const SECONDS: f64 = 10.0 * 365.0 * 86400.0;
/// The monitors agree on a new map about once a second, for all who have asked by then.
const THREADS: usize = 256;

/// When it returns, nothing from these addresses can still change the image or read it. Blocks.
pub fn shut_out(image: &Image, addresses: &[&str]) -> io::Result<()> {
    let client = &image.pool().client;
    side_by_side(addresses, |address| {
        let add =
            json!({"prefix": "osd blocklist", "blocklistop": "add", "addr": address, "expire": SECONDS});
        client.command(&add).map(drop)
    })?;

    // If groups split or merge after this, that is in a later map, which they must have to answer.
    let name = client.pool_name(image.data_pool)?;
    let answer = client
        .command(&json!({"prefix": "osd pool get", "pool": name, "var": "pg_num", "format": "json"}))?;
    let groups = serde_json::from_str::<serde_json::Value>(&answer)?["pg_num"].as_u64();
    let groups =
        groups.ok_or_else(|| io::Error::other(format!("a monitor said {answer:?} of the pool {name}")))?;
    client.catch_up()?;
    let pool = client.pool(&name)?;
    side_by_side(&a_name_in_each_group(groups as usize), |object| pool.touch(object))
}

/// An object's group is told by the low bits of its name's hash.
pub fn a_name_in_each_group(groups: usize) -> Vec<String> {
    let mut names = vec![String::new(); groups.next_power_of_two()];
    let (mut missing, mask) = (names.len(), names.len() - 1);
    for name in (0..).map(|number| format!("shoal.probe.{number}")) {
        let place = &mut names[jenkins_hash::lookup2(name.as_bytes(), 0) as usize & mask];
        missing -= usize::from(std::mem::replace(place, name).is_empty());
        if missing == 0 {
            break;
        }
    }
    names
}

fn side_by_side<T: Sync>(items: &[T], work: impl Fn(&T) -> io::Result<()> + Sync) -> io::Result<()> {
    std::thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(THREADS).max(1));
        let threads: Vec<_> = shares.map(|share| scope.spawn(|| share.iter().try_for_each(&work))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a panic is a bug"))
    })
}
