//! Drops files' pages and ACLs from the kernel with no help from their node.
//!
//! Dropping a page waits if the kernel is reading it or must write it back, and so waits for a node that
//! doesn't answer. Such a page is locked, so nobody reads it, but the pages after it would be left. So
//! that drop stays behind, to finish when it can, and its range is tried again in parts.
//!
//! Each file gets one drop of the whole of it before any is tried in parts. From then on, aborting the
//! connection finishes the sweep: nothing waits any more, and those drops run to their ends.
//!
//! A node that runs answers each write-back, so those first drops get there by themselves. Going round them takes
//! several times the processor, and takes it from that node. So they are left alone while they advance, for half the time.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use shoal_env::{Instant, RealHost};
use shoal_format::Ino;
use shoal_format::limits::SECTOR;
use shoal_node::Side;

use crate::coherence::invalidate::{NO_PAGES, invalidate};
use crate::pages::hidden::{BATCH, FIRST_TWIN};
use crate::pages::pinned::{Rescuer, Sweeping};

/// So many drops that find nothing cost about as much as the thread of one that is stuck.
const PARTS: u64 = 128;
/// The most drops of parts of files that may be waiting at once, each on a thread. That is three for each page that may be dirty,
/// which will do for a file of 512 GiB.
const MAX_STUCK: usize = 3 * 4096 + 2 * PARTS as usize;
/// So many steps are allowed whatever the time, lest being starved end a mount. They take some hundredths of a second.
const FEW_STEPS: usize = 192;
/// How soon a thread is first looked at, and how seldom in the end.
const FIRST_LOOK: Duration = Duration::from_micros(25);
const LOOK: Duration = Duration::from_micros(400);
/// The first drops no longer advance if none has woken in so many looks.
const QUIET_LOOKS: usize = 32;

/// One of the kernel's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Inode {
    File(Ino),
    /// By its number on the hidden mount.
    Twin(u64),
}

impl Inode {
    pub fn side(self) -> Side {
        if let Inode::Twin(_) = self { Side::Twin } else { Side::Visible }
    }
}

#[derive(Clone)]
pub struct Connections {
    pub visible: Arc<File>,
    pub hidden: Option<Arc<File>>,
    /// `None` if the node was dead before this warden began.
    pub rescuer: Option<Arc<Rescuer>>,
}

impl Connections {
    /// False if the kernel lacks the inode.
    fn invalidate(&self, inode: Inode, from: i64, len: i64) -> bool {
        let (connection, ino) = match inode {
            Inode::File(ino) => (Some(&self.visible), ino),
            Inode::Twin(number) => (self.hidden.as_ref(), Ino(number)),
        };
        connection.is_some_and(|connection| invalidate(connection, ino, from, len).is_ok())
    }

    /// Every twin that there is.
    pub fn twins(&self) -> Vec<Inode> {
        let found = |first| {
            let twins = (first..first + BATCH).map(Inode::Twin);
            Vec::from_iter(twins.filter(|twin| self.invalidate(*twin, NO_PAGES, 0)))
        };
        (FIRST_TWIN..).step_by(BATCH as usize).map(found).take_while(|it| !it.is_empty()).flatten().collect()
    }
}

type Pages = (Inode, Range<u64>);

/// Bytes whose pages are empty, and stay so under this lease.
pub type Unfilled = BTreeMap<Inode, RangeSet<u64>>;

pub struct Sweep {
    connections: Connections,
    deadline: Instant,
    left: Vec<Pages>,
    /// What the drops that have gone to sleep were given, until it is cut into parts.
    stuck: Vec<Pages>,
    sleepers: Vec<JoinHandle<()>>,
    steps: usize,
    patience: Patience,
    /// Each thread shares it.
    sweeping: Arc<Option<Sweeping>>,
}

/// With the first drops.
struct Patience {
    until: Instant,
    /// What [`sleeps_of_other_threads`] last gave, and for how many looks it has given that.
    sleeps: i64,
    quiet_looks: usize,
}

impl Patience {
    /// Once false, it stays so.
    fn lasts(&mut self) -> bool {
        if self.quiet_looks >= QUIET_LOOKS || RealHost::now() >= self.until {
            return false;
        }
        let before = std::mem::replace(&mut self.sleeps, sleeps_of_other_threads());
        self.quiet_looks = if self.sleeps == before { self.quiet_looks + 1 } else { 0 };
        true
    }
}

pub enum Progress {
    More,
    /// It has no thread to go on with.
    Stalled,
    /// Nothing is left that can be read.
    Done,
    /// Only an abort can do the rest in time.
    TooLate,
}

#[derive(Default)]
struct Shift {
    left: Vec<Pages>,
    /// The one thread that may take more, once it has started, and what it is dropping.
    doing: Option<(i32, Pages)>,
    is_over: bool,
}

impl Sweep {
    /// Starts a drop for each of these files, below these offsets.
    pub fn begin(connections: &Connections, watched: &BTreeMap<Inode, u64>, deadline: Instant) -> Self {
        let left = watched.iter().map(|(ino, end)| (*ino, 0..*end)).collect();
        let (connections, stuck, sleepers) = (connections.clone(), Vec::new(), Vec::new());
        let now = RealHost::now();
        let patience = Patience { until: now + (deadline.max(now) - now) / 2, sleeps: 0, quiet_looks: 0 };
        let sweeping = Arc::new(
            connections.rescuer.as_ref().map(|it| it.before_sweep(now + (deadline.max(now) - now) / 4)),
        );
        let mut sweep = Self { connections, deadline, left, stuck, sleepers, steps: 0, patience, sweeping };
        while !sweep.left.is_empty() && sweep.drop_until_stuck() {}
        sweep.sleepers.clear();
        sweep
    }

    pub fn allow_until(&mut self, deadline: Instant) {
        self.deadline = self.deadline.max(deadline);
    }

    /// Goes round one more drop that is stuck.
    pub fn step(&mut self, unfilled: &Unfilled) -> Progress {
        if self.left.is_empty() && !self.stuck.is_empty() && self.patience.lasts() {
            std::thread::sleep(LOOK);
            return Progress::More;
        }
        self.left.extend(self.stuck.drain(..).flat_map(|pages| parts(pages, unfilled)));
        if self.steps.is_multiple_of(PARTS as usize) || self.sleepers.len() >= MAX_STUCK {
            self.sleepers.retain(|thread| !thread.is_finished());
        }
        self.steps += 1;
        if self.left.is_empty() {
            return Progress::Done;
        }
        if self.steps > FEW_STEPS && RealHost::now() >= self.deadline {
            return Progress::TooLate;
        }
        if self.sleepers.len() >= MAX_STUCK || !self.drop_until_stuck() {
            std::thread::sleep(LOOK);
            return Progress::Stalled;
        }
        Progress::More
    }

    /// Works through what is left on a new thread, until that goes to sleep. False if there is no thread to be had.
    fn drop_until_stuck(&mut self) -> bool {
        let shift = Arc::new(Mutex::new(Shift { left: std::mem::take(&mut self.left), ..Shift::default() }));
        let (theirs, connections) = (shift.clone(), self.connections.clone());
        let sweeping = self.sweeping.clone();
        let thread = std::thread::Builder::new().spawn(move || {
            let _sweeping = sweeping;
            RealHost::put_first(RealHost::URGENT);
            let next = || {
                let mut shift = theirs.lock();
                let pages = if shift.is_over { None } else { shift.left.pop() };
                shift.doing = pages.clone().map(|pages| (nix::unistd::gettid().as_raw(), pages));
                pages
            };
            while let Some((ino, bytes)) = next() {
                let from = if bytes.is_empty() { NO_PAGES } else { bytes.start as i64 };
                connections.invalidate(ino, from, (bytes.end - bytes.start) as i64);
            }
        });
        let Ok(thread) = thread else {
            self.left = std::mem::take(&mut shift.lock().left);
            return false;
        };
        let mut look = FIRST_LOOK;
        while !thread.is_finished() {
            std::thread::sleep(look);
            look = LOOK.min(look * 2);
            let mut shift = shift.lock();
            // No clock can tell a thread that is stuck from one that hasn't had a turn.
            if let Some((_, pages)) = shift.doing.take_if(|(thread, _)| waits_for_page(*thread)) {
                (shift.is_over, self.left) = (true, std::mem::take(&mut shift.left));
                self.stuck.push(pages);
                self.sleepers.push(thread);
                break;
            }
        }
        true
    }
}

/// What lies between the unfilled pages, if we know of any here. Otherwise equal parts; none, of a single page.
fn parts((ino, bytes): Pages, unfilled: &Unfilled) -> Vec<Pages> {
    if let Some(unfilled) = unfilled.get(&ino).filter(|unfilled| unfilled.overlaps(&bytes)) {
        return unfilled.gaps(&bytes).map(|gap| (ino, gap)).collect();
    }
    let (end, step) = (bytes.end, (bytes.end - bytes.start).div_ceil(PARTS).max(1).next_multiple_of(SECTOR));
    let parts = bytes.clone().step_by(step as usize).map(|at| (ino, at..end.min(at + step)));
    parts.filter(|(_, part)| *part != bytes).collect()
}

/// All our other threads are drops, and one that advances sleeps once for each dirty page.
fn sleeps_of_other_threads() -> i64 {
    let sleeps = |who| getrusage(who).map_or(0, |usage| usage.voluntary_context_switches());
    sleeps(UsageWho::RUSAGE_SELF) - sleeps(UsageWho::RUSAGE_THREAD)
}

fn waits_for_page(thread: i32) -> bool {
    let read = |file| std::fs::read_to_string(format!("/proc/self/task/{thread}/{file}"));
    // It is waiting for the file's list of mappings, and its page is still in some of them.
    let is_unmapping = |place: String| place.starts_with("unmap_mapping") || place.contains("rwsem");
    // Waiting for a mutex of ours, it would be in state S.
    read("status")
        .map_or(true, |status| status.contains("State:\tD") && !read("wchan").is_ok_and(is_unmapping))
}
