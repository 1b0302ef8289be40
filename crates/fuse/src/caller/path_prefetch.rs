//! Fetches the locks for a whole path when the kernel comes to the first name that we lack.
//!
//! The kernel asks for one name at a time, and each would cost a round trip to the leader. It doesn't say what
//! comes next, but the caller's own call does (`caller`), and so may its ring. What we read there only decides which locks to
//! ask for early, so no answer depends on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::Ino;
use shoal_node::Node;

use super::identity::Asker;
use crate::bypass::Rings;
use crate::caller;

/// A program can make its memory slow to read, and must not tie up the threads that revocations need too.
const MAX_READERS: usize = 32;
/// So many directories are remembered to hold files, each for so long.
const MAX_ENDS: usize = 4096;
const END_TIME: Duration = Duration::from_secs(30);
/// One path that ends in a directory, as a `mkdir` does, says little about the next.
const ENDS_IN_A_ROW: u32 = 3;

#[derive(Default)]
pub struct WholePaths {
    ends: Mutex<Ends>,
    /// Each thread that is reading a path has a clone.
    readers: Arc<()>,
}

/// The directories in which paths have ended at a file or at nothing: since when, and how many in a row.
#[derive(Default)]
struct Ends(BTreeMap<Ino, (Instant, u32)>);

impl Ends {
    /// If so, reading the path gains little there.
    fn are_usual(&self, dir: Ino, now: Instant) -> bool {
        self.0.get(&dir).is_some_and(|(since, count)| *count >= ENDS_IN_A_ROW && now - *since <= END_TIME)
    }

    fn note(&mut self, dir: Ino, now: Instant) {
        if self.0.len() >= MAX_ENDS {
            self.0.clear();
        }
        let (since, count) = self.0.entry(dir).or_insert((now, 0));
        (*since, *count) = if now - *since > END_TIME { (now, 1) } else { (*since, *count + 1) };
    }
}

impl WholePaths {
    /// Whether to call [`WholePaths::lock`] before this lookup.
    pub fn may_pay(&self, node: &Node, dir: Ino, name: &[u8]) -> bool {
        !node.settings().whole_path_wait.is_zero()
            && node.must_ask_for(dir, name)
            && !self.ends.lock().are_usual(dir, node.env().now())
            && Arc::strong_count(&self.readers) <= MAX_READERS
    }

    /// False if the caller's path ends at `name`, or can't be read.
    ///
    /// Other calls may be waiting in the kernel for this name alone, so it doesn't wait long for what is beyond.
    pub async fn lock(&self, node: &Node, rings: &Rings, asker: Asker, dir: Ino, name: &[u8]) -> bool {
        let locking = async {
            let (path, aim) = match rings.shown_path(asker) {
                Some(shown) => shown,
                None => {
                    let reader = self.readers.clone();
                    node.env().blocking(move || (caller::path(asker.thread), reader).0).await?
                }
            };
            let rest = going_on_from(name, &path);
            // Such a call would otherwise ask twice: to see the name, and then to change it.
            let is_changed = aim.changes_name() && path.rsplit(|&byte| byte == b'/').next() == Some(name);
            node.lock_path(dir, rest.or(is_changed.then_some(name))?, aim, asker.uid).await;
            rest.map(drop)
        };
        !matches!(node.env().timeout(node.settings().whole_path_wait, locking).await, Ok(None))
    }

    pub fn note_end(&self, dir: Ino, now: Instant) {
        self.ends.lock().note(dir, now);
    }

    /// A name in `dir` has led to another directory.
    pub fn note_passage(&self, dir: Ino) {
        self.ends.lock().0.remove(&dir);
    }
}

/// The part of `path` that starts with `name`, if another name follows.
fn going_on_from<'a>(name: &[u8], mut path: &'a [u8]) -> Option<&'a [u8]> {
    loop {
        let (first, rest) = path.split_at(path.iter().position(|&byte| byte == b'/')?);
        if first == name {
            return rest.iter().any(|&byte| byte != b'/').then_some(path);
        }
        path = &rest[1..];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_several_paths_that_end_in_a_directory_stop_the_reading_and_only_for_a_while() {
        let (mut ends, dir, start) = (Ends::default(), Ino(7), Instant::default());
        for _ in 0..ENDS_IN_A_ROW {
            assert!(!ends.are_usual(dir, start));
            ends.note(dir, start);
        }
        assert!(ends.are_usual(dir, start + END_TIME));
        ends.note(dir, start + 2 * END_TIME);
        assert!(!ends.are_usual(dir, start + 2 * END_TIME));
    }

    #[test]
    fn a_path_goes_on_only_from_a_whole_name_that_is_not_its_last() {
        assert_eq!(going_on_from(b"b", b"/mnt/ab/b//c"), Some(&b"b//c"[..]));
        assert_eq!(going_on_from(b"a", b"a/a/c"), Some(&b"a/a/c"[..]));
        for path in ["", "b", "a/b", "a/b//", "ab/c"] {
            assert_eq!(going_on_from(b"b", path.as_bytes()), None, "{path}");
        }
    }
}
