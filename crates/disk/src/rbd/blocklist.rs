//! Shuts clients out of Ceph, and makes sure that the whole pool knows.
//!
//! The blocklist is part of the cluster's map, which spreads lazily. Ceph's own fencing lets the fencer
//! fetch the new map, since an OSD catches up before it serves a client that has one. That protects only
//! the fencer's requests, and we hand the victim's space to *other* nodes. So we make a request of every
//! placement group, each of which follows the maps at its own pace, and judges clients by the one it has.

use std::io;

use serde_json::json;

use super::rados::{Pool, PoolDetail};

/// By default an entry lasts an hour, and a process that was paused for longer could write again.
const SECONDS: f64 = 10.0 * 365.0 * 86400.0;
/// The monitors agree on a new map about once a second, for all who have asked by then.
const THREADS: usize = 256;

/// When it returns, nothing from these addresses can still change or read what is in `data_pool`, which has
/// the bytes of an image in `home`. Blocks.
pub fn shut_out(home: &Pool, data_pool: i64, addresses: &[&str]) -> io::Result<()> {
    let client = &home.client;
    side_by_side(addresses, |address| {
        let add =
            json!({"prefix": "osd blocklist", "blocklistop": "add", "addr": address, "expire": SECONDS});
        client.command(&add).map(drop)
    })?;

    // If groups split or merge after this, that is in a later map, which they must have to answer.
    let groups = groups_that_answer(&client.pools()?, data_pool);
    client.catch_up()?;
    // A user may have rights in the image's namespace alone.
    match groups.zip(client.pool_by_id(data_pool, &home.namespace)?) {
        Some((groups, pool)) => {
            side_by_side(&a_name_in_each_group(groups, &pool.namespace), |object| pool.touch(object))
        }
        // The pool has been deleted, so there is nothing left to change.
        None => Ok(()),
    }
}

/// A cache tier answers in its pool's place, and may have more placement groups.
fn groups_that_answer(pools: &[PoolDetail], id: i64) -> Option<usize> {
    pools.iter().filter(|pool| pool.pool_id == id || pool.tier_of == id).map(|pool| pool.pg_num).max()
}

/// An object's group is told by the low bits of its name's hash, which covers its namespace.
pub fn a_name_in_each_group(groups: usize, namespace: &str) -> Vec<String> {
    let prefix = if namespace.is_empty() { String::new() } else { format!("{namespace}\x1f") };
    let mut names = vec![String::new(); groups.next_power_of_two()];
    let (mut missing, mask) = (names.len(), names.len() - 1);
    for name in (0..).map(|number| format!("shoal.probe.{number}")) {
        let place =
            &mut names[jenkins_hash::lookup2(format!("{prefix}{name}").as_bytes(), 0) as usize & mask];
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

#[test]
fn a_fence_asks_as_many_groups_as_a_cache_tier_has() {
    let pool = |pool_id, pg_num, tier_of| PoolDetail { pool_id, pg_num, tier_of, ..Default::default() };
    let pools = [pool(1, 8, -1), pool(2, 32, 1), pool(3, 64, -1)];
    assert_eq!(groups_that_answer(&pools, 1), Some(32));
    assert_eq!(groups_that_answer(&pools, 3), Some(64));
    assert_eq!(groups_that_answer(&pools, 4), None);
}
