//! Keeps appends from beginning while their file is endless (`open_files`).
//!
//! The kernel leaves a descriptor's position where it thought that the append went, and no answer can correct that. So
//! such an append has to be refused. But the kernel reads the size only once it has the inode's lock. So as a lease
//! closes we take that lock ourselves, by a look between writes, whose answer waits for the next lease and has the true size.

use std::collections::HashMap;
use std::sync::Weak;

use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::Node;

use crate::reach::Target;
use crate::revoker::Revoker;
use crate::warden::Lease;

/// For each file that is open for appending: how many such handles it has, and a thread through which we may reach it.
#[derive(Default)]
pub struct Appenders(Mutex<HashMap<Ino, (u32, u32), foldhash::fast::FixedState>>);

impl Appenders {
    pub fn add(&self, ino: Ino) {
        self.0.lock().entry(ino).or_default().0 += 1;
    }

    pub fn remove(&self, ino: Ino) {
        let files = &mut *self.0.lock();
        match files.get_mut(&ino) {
            Some((handles @ 2.., _)) => *handles -= 1,
            _ => _ = files.remove(&ino),
        }
    }

    /// This thread has the file open.
    pub fn note_thread(&self, ino: Ino, thread: u32) {
        self.0.lock().entry(ino).and_modify(|file| file.1 = thread);
    }

    /// Runs for as long as the mount does.
    pub async fn hold_back_in_lapses(this: Weak<Self>, node: Node, revoker: Revoker) {
        let env = node.env();
        while let Some(appenders) = this.upgrade() {
            let (end, length) = node.lease();
            // If we have slept through the lease's end, it is too late.
            if Lease::is_closed(&node) && env.now() < end {
                for target in appenders.of_files_with_readers(&revoker) {
                    env.spawn_blocking(Box::new(move || target.look_between_writes()));
                }
                env.sleep_until(end).await;
            }
            drop(appenders);
            env.sleep(length / 16).await;
        }
    }

    fn of_files_with_readers(&self, revoker: &Revoker) -> Vec<Target> {
        let files = Vec::from_iter(self.0.lock().iter().map(|(ino, (_, thread))| (*ino, *thread)));
        let with_readers = files.into_iter().filter(|(ino, _)| revoker.open_files.has_readers(*ino));
        with_readers.map(|(ino, thread)| Target { ino, entrance: revoker.entrance.clone(), thread }).collect()
    }
}
