//! Drops files' pages and ACLs from the kernel with no help from their node.
//!
//! Dropping a page waits if the kernel is reading it or must write it back, and so waits for a node that
//! doesn't answer. Such a page is locked, so nobody reads it, but the pages after it would be left. So
//! that drop stays behind, to finish when it can, and its range is tried again in parts.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::RealHost;
use shoal_format::Ino;
use shoal_format::limits::SECTOR;

use crate::revoker::invalidate;

const PARTS: u64 = 8;
/// The most drops of parts of files that may be left waiting, each on a thread.
const MAX_STUCK: usize = 1024;
/// After so many, time matters too. Fewer never end a mount, however starved we are.
const FEW_STUCK: usize = 64;
/// How often a thread is looked at.
const LOOK: Duration = Duration::from_micros(200);

type Pages = (Ino, Range<u64>);

#[derive(Default)]
struct Shift {
    left: Vec<Pages>,
    /// The one thread that may take more, once it has started, and what it is dropping.
    doing: Option<(i32, Pages)>,
    is_over: bool,
}

/// Leaves nothing readable of these files, below these offsets. False if that would take too many threads,
/// or many and longer than `time`.
///
/// Even then every file has a drop of its own, which finishes once the connection is aborted.
pub fn sweep(connection: &Arc<File>, watched: &BTreeMap<Ino, u64>, time: Duration) -> bool {
    let deadline = RealHost::now() + time;
    let mut files: Vec<Pages> = watched.iter().map(|(ino, end)| (*ino, 0..*end)).collect();
    let mut left =
        Vec::from_iter(std::iter::from_fn(|| drop_until_stuck(connection, &mut files)).flat_map(parts));
    for _ in (0..MAX_STUCK).take_while(|stuck| *stuck < FEW_STUCK || RealHost::now() < deadline) {
        let Some(stuck) = drop_until_stuck(connection, &mut left) else { return true };
        left.extend(parts(stuck));
    }
    false
}

/// None, of a single page.
fn parts((ino, bytes): Pages) -> impl Iterator<Item = Pages> {
    let (end, step) = (bytes.end, (bytes.end - bytes.start).div_ceil(PARTS).next_multiple_of(SECTOR));
    let parts = bytes.clone().step_by(step as usize).map(move |at| (ino, at..end.min(at + step)));
    parts.filter(move |(_, part)| *part != bytes)
}

/// Works through `left` on a new thread, and gives the pages at which that went to sleep.
fn drop_until_stuck(connection: &Arc<File>, left: &mut Vec<Pages>) -> Option<Pages> {
    let shift = Arc::new(Mutex::new(Shift { left: std::mem::take(left), ..Shift::default() }));
    let (theirs, connection) = (shift.clone(), connection.clone());
    let thread = std::thread::spawn(move || {
        RealHost::put_first(1);
        let next = || {
            let mut shift = theirs.lock();
            let pages = if shift.is_over { None } else { shift.left.pop() };
            shift.doing = pages.clone().map(|pages| (nix::unistd::gettid().as_raw(), pages));
            pages
        };
        while let Some((ino, bytes)) = next() {
            let _ = invalidate(&connection, ino, bytes.start as i64, (bytes.end - bytes.start) as i64);
        }
    });
    while !thread.is_finished() {
        std::thread::sleep(LOOK);
        let mut shift = shift.lock();
        // No clock can tell a thread that is stuck from one that hasn't had a turn.
        if let Some((_, pages)) = shift.doing.take_if(|(thread, _)| waits_for_page(*thread)) {
            (shift.is_over, *left) = (true, std::mem::take(&mut shift.left));
            return Some(pages);
        }
    }
    None
}

fn waits_for_page(thread: i32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/self/task/{thread}/status"));
    // Waiting for a mutex of ours, it would be in state S.
    status.map_or(true, |status| status.contains("State:\tD"))
}
