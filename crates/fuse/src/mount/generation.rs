//! The generation of inodes, which a file handle carries beside the number.
//!
//! It is [the volume's](shoal_format::generation), mixed with the timeline, which each claim raises. So it is the same on
//! every node and in every mount. It must never change for an inode that the kernel has, which would take that for deleted.
//! Wardens open files by handle too, so the table is in memory that they share. A process has one mount.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use fuser::Generation;
use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};
use shoal_format::Ino;
use shoal_format::generation::Generations;
use shoal_format::snapshot::Snapshot;
use shoal_node::Node;

/// The mount makes up the numbers from here on: for snapshots, stand-ins and markers. No leader gives them out.
const MADE_UP: Ino = Ino(1 << 62);

/// An entry changes only while no inode has it, so readers need no lock.
#[repr(C)]
struct Table {
    of_timeline: AtomicU64,
    len: AtomicU64,
    /// The first inode, and the generation.
    entries: [[AtomicU64; 2]; Generations::MOST],
}

static SHARED: OnceLock<(File, MmapRaw)> = OnceLock::new();

fn table() -> Option<&'static Table> {
    // SAFETY: `share` has checked the length, the mapping lasts for good, and any bytes make such a table.
    SHARED.get().map(|(_, memory)| unsafe { &*memory.as_ptr().cast() })
}

/// For a warden, with its node's [`file`].
pub fn share(file: File) -> io::Result<()> {
    let memory = MmapRaw::map_raw(&file)?;
    assert_eq!(memory.len(), size_of::<Table>());
    SHARED.get_or_init(|| (file, memory));
    Ok(())
}

pub fn file() -> BorrowedFd<'static> {
    SHARED.get().expect("it is settled before the warden starts").0.as_fd()
}

pub fn settle(node: &Node, timeline: u64) -> io::Result<()> {
    let file = File::from(memfd_create("generations", MemfdFlags::CLOEXEC)?);
    file.set_len(size_of::<Table>() as u64)?;
    share(file)?;
    // Neighbouring timelines lie far apart.
    table().inspect(|table| table.of_timeline.store((timeline as u32).reverse_bits().into(), SeqCst));
    node.watch_generations(|Generations(all)| {
        let Some(table) = table() else { return };
        for ([first, generation], new) in table.entries.iter().zip(all) {
            first.store(new.0.0, SeqCst);
            generation.store(new.1.into(), SeqCst);
        }
        table.len.store(all.len().min(Generations::MOST) as u64, SeqCst);
    });
    Ok(())
}

pub fn of(ino: Ino) -> Generation {
    // The kernel insists on 0 for the root.
    let Some(table) = table().filter(|_| ino != Ino::ROOT) else { return Generation(0) };
    let len = if ino < MADE_UP { table.len.load(SeqCst) as usize } else { 0 };
    let earlier = table.entries[..len].partition_point(|[first, _]| first.load(SeqCst) <= ino.0);
    let own = table.entries[..earlier].last().map_or(0, |[_, generation]| generation.load(SeqCst));
    Generation(table.of_timeline.load(SeqCst) ^ own)
}

/// For all its files. Its id would be given out again after a rollback, so the nanosecond of its making counts too.
pub fn in_snapshot(snapshot: &Snapshot) -> Generation {
    Generation(of(MADE_UP).0 ^ u64::from(snapshot.id.0 as u32 ^ snapshot.created.0 as u32))
}
