//! Keeps appends from beginning while their file is endless (`open_files`).
//!
//! The kernel leaves a descriptor's position where it thought that the append went, and no answer can correct that. So
//! such an append has to be refused. But the kernel reads the size only once it has the inode's lock. So as a lease
//! closes we take that lock ourselves, by a look between writes, whose answer waits for the next lease and has the true size.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Weak;

use parking_lot::Mutex;
use rustix::fs::CWD;
use shoal_format::Ino;
use shoal_node::Node;

use crate::entrance::Entrance;
use crate::outside;
use crate::reach::Target;
use crate::revoker::Revoker;
use crate::warden::Lease;

/// Each file takes two threads until the next lease. So only so many are held back, those that were used last.
const MOST_HELD: usize = 256;

#[derive(Default)]
pub struct Appenders(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// Those that are open for appending.
    files: HashMap<Ino, File, foldhash::fast::FixedState>,
    uses: u64,
}

#[derive(Default, Clone, Copy)]
struct File {
    handles: u32,
    /// One through which we may reach it.
    thread: u32,
    last_use: u64,
}

impl Appenders {
    pub fn add(&self, ino: Ino) {
        self.0.lock().files.entry(ino).or_default().handles += 1;
    }

    pub fn remove(&self, ino: Ino) {
        let files = &mut self.0.lock().files;
        match files.get_mut(&ino) {
            Some(File { handles: handles @ 2.., .. }) => *handles -= 1,
            _ => _ = files.remove(&ino),
        }
    }

    /// This thread has the file open.
    pub fn note_thread(&self, ino: Ino, thread: u32) {
        let Table { files, uses } = &mut *self.0.lock();
        *uses += 1;
        files.entry(ino).and_modify(|file| (file.thread, file.last_use) = (thread, *uses));
    }

    /// Runs for as long as the mount does.
    pub async fn hold_back_in_lapses(this: Weak<Self>, node: Node, revoker: Revoker) {
        let env = node.env();
        while let Some(appenders) = this.upgrade() {
            let (end, length) = node.lease();
            // If we have slept through the lease's end, it is too late.
            if Lease::is_closed(&node) && env.now() < end {
                // Not on this thread, which renews the lease.
                let (appenders, node, revoker) = (appenders.clone(), node.clone(), revoker.clone());
                env.spawn_blocking(Box::new(move || appenders.hold_back(&node, &revoker)));
                env.sleep_until(end).await;
            }
            drop(appenders);
            env.sleep(length / 16).await;
        }
    }

    /// This blocks.
    fn hold_back(&self, node: &Node, revoker: &Revoker) {
        let mut files = Vec::from_iter(self.0.lock().files.iter().map(|(ino, file)| (*ino, *file)));
        files.retain(|(ino, _)| revoker.open_files.has_readers(*ino));
        files.sort_unstable_by_key(|(_, file)| Reverse(file.last_use));
        files.truncate(MOST_HELD);
        while let Some(&(_, File { thread, .. })) = files.first()
            && Lease::is_closed(node)
        {
            let inos =
                Vec::from_iter(files.extract_if(.., |(_, it)| it.thread == thread).map(|(ino, _)| ino));
            let mut ways = ways_to(&revoker.entrance, thread, &inos);
            for ino in inos {
                // The thread has no other way to it than we have just found.
                let (target, way) =
                    (Target { ino, entrance: revoker.entrance.clone(), thread: 0 }, ways.remove(&ino));
                node.env().spawn_blocking(Box::new(move || target.look_between_writes(way)));
            }
        }
    }
}

/// Goes through a thread's descriptors once, for all of these files.
fn ways_to(entrance: &Entrance, thread: u32, inos: &[Ino]) -> HashMap<Ino, PathBuf> {
    let mut left = BTreeSet::from_iter(inos);
    let if_wanted = |way: PathBuf| {
        entrance.identify(CWD, &way).filter(|(ino, _)| left.remove(ino)).map(|(ino, _)| (ino, way))
    };
    outside::call(|| entrance.ways_of(thread).filter_map(if_wanted).take(inos.len()).collect())
        .unwrap_or_default()
}
