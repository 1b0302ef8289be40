//! Which standbys grant locks, and which of them gets each busy directory.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use shoal_format::Ino;
use shoal_format::spread::LockMap;

/// How many of the standbys that answer no searches are to grant locks. The others merge, whose bursts would hold locks up.
///
/// One alone would only have the leader's load, and a round trip more.
pub fn lock_servers_among(free: usize) -> usize {
    Some(free.div_ceil(2)).filter(|count| *count >= 2).unwrap_or(0)
}

/// Gives the `busy` directories to the servers of a map that has no singles, so as to even out the `requests` for each inode.
pub fn deal(map: &LockMap, mut busy: Vec<Ino>, requests: &BTreeMap<Ino, u64>) -> Vec<(Ino, usize)> {
    let mut loads = vec![0; map.servers.len()];
    for (ino, count) in requests.iter().filter(|(ino, _)| busy.binary_search(ino).is_err()) {
        loads[map.place_of(*ino)] += count;
    }
    // Counted finely, so that directories with no recent request are shared out too.
    loads.iter_mut().for_each(|load| *load *= 64);
    let weight = |dir: &Ino| 1 + 64 * requests.get(dir).unwrap_or(&0);
    busy.sort_by_key(|dir| Reverse(weight(dir)));
    let mut singles = Vec::from_iter(busy.into_iter().map(|dir| {
        let place = (0..loads.len()).min_by_key(|place| loads[*place]).expect("a map has a server");
        loads[place] += weight(&dir);
        (dir, place)
    }));
    singles.sort_unstable();
    singles
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uneven_directories_and_the_paths_through_their_parent_load_all_servers_alike() {
        let mut map =
            LockMap { id: 0, stripe: 1 << 14, servers: vec![String::new(); 4], singles: Vec::new() };
        let mut requests = BTreeMap::from_iter((1..=100).map(|rank| (Ino(1000 + rank), 600 / rank)));
        let busy = Vec::from_iter(requests.keys().copied());
        requests.insert(Ino(1000), 700);
        map.singles = deal(&map, busy, &requests);
        assert!(map.is_sound());
        let mut loads = [0u64; 4];
        requests.iter().for_each(|(ino, count)| loads[map.place_of(*ino)] += count);
        assert!(loads.iter().all(|load| load.abs_diff(loads[0]) < 10), "{loads:?}");
    }
}
