//! Reads file data and verifies it, in tasks of their own so that one huge file uses many cores.

use std::collections::VecDeque;

use shoal_disk::{Result, Volume};
use shoal_env::{Lane, Task};
use shoal_format::{Ino, Ptr};

use crate::pass::Subject;
use crate::reads;
use crate::report::{Problems, demand, found};

/// The sectors that one task reads, all at once.
const BATCH: usize = 256;
/// The tasks that one job has running.
const TASKS: usize = 6;

pub struct Sector {
    pub ino: Ino,
    /// In the file.
    pub offset: u64,
    pub ptr: Ptr,
    /// The bytes after this many lie past the end of the file.
    pub filled: usize,
    /// Its file was deleted or cut short, and it only waits to be freed. Rot in it is no damage to the volume.
    pub is_discarded: bool,
}

pub struct Verifier<'a> {
    subject: &'a Subject,
    waiting: Vec<Sector>,
    running: VecDeque<Task<Result<Problems>>>,
}

impl<'a> Verifier<'a> {
    pub fn new(subject: &'a Subject) -> Self {
        Self { subject, waiting: Vec::new(), running: VecDeque::new() }
    }

    pub fn push(&mut self, sector: Sector) {
        self.waiting.extend(self.subject.limits.reads_data.then_some(sector));
        if self.waiting.len() == BATCH {
            self.start();
        }
    }

    /// Waits while too many reads are running.
    pub async fn keep_up(&mut self, problems: &mut Problems) -> Result<()> {
        self.wait_for_all_but(TASKS, problems).await
    }

    pub async fn finish(mut self, problems: &mut Problems) -> Result<()> {
        self.start();
        self.wait_for_all_but(0, problems).await
    }

    fn start(&mut self) {
        let Subject { env, volume, limits, .. } = self.subject;
        let task = verify(volume.clone(), std::mem::take(&mut self.waiting), Problems::new(limits.listed));
        self.running.push_back(env.start(Lane::Bulk, task));
    }

    async fn wait_for_all_but(&mut self, most: usize, problems: &mut Problems) -> Result<()> {
        while self.running.len() > most {
            problems.absorb(self.running.pop_front().expect("there are more than some").await?);
        }
        Ok(())
    }
}

async fn verify(volume: Volume, sectors: Vec<Sector>, mut problems: Problems) -> Result<Problems> {
    let stored = reads::stored(&volume, &Vec::from_iter(sectors.iter().map(|sector| sector.ptr))).await?;
    for (Sector { ino, offset, ptr, filled, is_discarded }, bytes) in sectors.into_iter().zip(stored) {
        let known = problems.count();
        match bytes {
            Err(_) => found!(problems, Structure, "data of inode {ino} lies outside the volume"),
            Ok(bytes) if volume.id().verifies(ptr, &bytes) => {
                let zeros = bytes[filled..].iter().all(|&byte| byte == 0);
                demand!(problems, zeros, Inode, "inode {ino} has more than zeros past its end");
            }
            Ok(_) if is_discarded => {}
            Ok(_) => found!(
                problems,
                Checksum,
                "the sector at {ptr:?}, byte {offset} of inode {ino}, doesn't match its checksum"
            ),
        }
        problems.affect_if_more_than(known, ino);
    }
    Ok(problems)
}
