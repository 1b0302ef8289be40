//! Makes the bell's attributes dirty. All of this blocks, and is only for within an [`crate::outside::call`].
//!
//! Without its write-back cache, which would keep sizes that other nodes have changed, FUSE does that in one place: when
//! a direct write finds at its very end that the file is shorter than it has written. Just before that the write drops the
//! pages that it covers. So we overwrite both of the bell's pages, keep the first locked, and meanwhile take away the second.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use nix::unistd::gettid;
use rustix::fs::{Advice, AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, fadvise, openat, statx};
use rustix::mount::{OpenTreeFlags, open_tree};
use shoal_env::RealHost;
use shoal_format::Ino;

use crate::entrance::Entrance;
use crate::{callers, outside};

const FOR_WINDING: OFlags = OFlags::RDWR.union(OFlags::DIRECT).union(OFlags::CLOEXEC);
const NAP: Duration = Duration::from_micros(20);
/// For the write to get to that page, in case `/proc` never says so.
const PATIENCE: Duration = Duration::from_secs(5);
/// Only a lack of memory or threads should make one fail.
const TRIES: usize = 3;

/// What the mount's thread, or one of a winding's own, has to tell it. A request waits for its sender.
pub enum Step {
    Write(Sender<()>),
    Read(Sender<()>),
    Returned,
}

pub fn page() -> u64 {
    rustix::param::page_size() as u64
}

/// Opens the bell, and winds it for each order. False if it couldn't, and has given up.
pub fn keep(
    entrance: &Entrance,
    spares: Vec<PathBuf>,
    ino: u64,
    orders: Receiver<Sender<()>>,
    steps: (Sender<Step>, Receiver<Step>),
) -> bool {
    let mut bell = spares.iter().find_map(|way| open_by_name(entrance, way, ino));
    for open in [open_by_name, open_sparing_leases, open_by_number] {
        if bell.is_some()
            || entrance.try_ways(|way| {
                bell = open(entrance, way, ino);
                bell.is_some()
            })
        {
            break;
        }
    }
    let Some(bell) = bell.map(File::from) else { return false };
    // The orders must end before the file is closed, which waits for a ring that is under way.
    orders.into_iter().all(|_wound| (0..TRIES).any(|_| wind(&bell, &steps).is_some()))
}

/// Where we may, through a copy of the mount that isn't in the tree, so that `umount` never finds it busy.
fn open_by_name(entrance: &Entrance, way: &Path, ino: u64) -> Option<OwnedFd> {
    let (dir, _, FileType::Directory) = entrance.open_if_ours(way)? else { return None };
    let how =
        OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_EMPTY_PATH;
    let dir = open_tree(&dir, "", how).unwrap_or(dir);
    openat(dir, super::name_of(ino), FOR_WINDING, Mode::empty()).ok()
}

/// After `umount -l` nobody need have a directory. But whoever has pages has a file, and that will do for root.
fn open_by_number(entrance: &Entrance, way: &Path, ino: u64) -> Option<OwnedFd> {
    let (file, _, FileType::RegularFile) = entrance.open_if_ours(way).filter(|_| outside::can_look())? else {
        return None;
    };
    let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
    let file = openat(CWD, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    outside::open_beside(file.as_fd(), Ino(ino), FOR_WINDING).ok()
}

/// Opening a file with a write lease (`F_SETLEASE`) signals its holder, and waits for that. So such a file is the last resort.
fn open_sparing_leases(entrance: &Entrance, way: &Path, ino: u64) -> Option<OwnedFd> {
    let ((major, minor), found) = (entrance.device.get()?, entrance.file_at(way)?);
    let file = format!(" {major:02x}:{minor:02x}:{} ", found.0);
    let locks = std::fs::read_to_string("/proc/locks").unwrap_or_default();
    let is_leased = locks.lines().any(|line| line.contains(" LEASE ") && line.contains(&file));
    if is_leased { None } else { open_by_number(entrance, way, ino) }
}

fn read_page(bell: &File, number: u64) {
    let _ = fadvise(bell, number * page(), page().try_into().ok(), Advice::WillNeed);
}

/// While it waits for an answer it is in state S.
fn is_at_page(thread: u32) -> bool {
    let is_elsewhere =
        |place: String| !["0", "folio_wait", "wait_on_page"].iter().any(|it| place.starts_with(it));
    callers::read(thread, "status").is_ok_and(|it| it.contains("\nState:\tD"))
        && !callers::read(thread, "wchan").is_ok_and(is_elsewhere)
}

/// `Some` if the kernel's size shows that it has gone that way.
fn wind(bell: &File, (tell, steps): &(Sender<Step>, Receiver<Step>)) -> Option<()> {
    let size = |how| statx(bell, "", AtFlags::EMPTY_PATH | how, StatxFlags::SIZE).ok().map(|it| it.stx_size);
    let has_pages = |count| (size(AtFlags::STATX_DONT_SYNC) == Some(count * page())).then_some(());
    steps.try_iter().for_each(drop);
    size(AtFlags::STATX_FORCE_SYNC)?;
    let writing = AtomicU32::new(0);
    std::thread::scope(|scope| {
        let start = |call: fn(&File)| {
            let writing = &writing;
            let whole = move || {
                // The first is the writer.
                let _ = writing.compare_exchange(
                    0,
                    gettid().as_raw() as u32,
                    Ordering::Relaxed,
                    Ordering::Relaxed,
                );
                call(bell);
                let _ = tell.send(Step::Returned);
            };
            std::thread::Builder::new().spawn_scoped(scope, whole).ok()
        };
        let writer = start(|bell| _ = bell.write_at(&vec![0; 2 * page() as usize], 0))?;
        let Step::Write(write) = steps.recv().ok()? else { return None };
        start(|bell| read_page(bell, 0))?;
        let Step::Read(read) = steps.recv().ok()? else { return None };
        write.send(()).ok()?;
        let until = RealHost::now() + PATIENCE;
        while !is_at_page(writing.load(Ordering::Relaxed)) && !writer.is_finished() && RealHost::now() < until
        {
            std::thread::sleep(NAP);
        }
        // The kernel takes an empty answer for the end of the file.
        read_page(bell, 1);
        let is_shorter = has_pages(1);
        drop(read);
        is_shorter
    })?;
    has_pages(2)
}
