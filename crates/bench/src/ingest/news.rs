//! Copies the progress of one machine's writers to the [`Board`]s of the others.
//!
//! A copy is only ever behind. So whatever it shows as done or synced really is, and may be demanded of
//! any operation that begins afterwards. Each piece of news must be heard once, and in order.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::board::{Board, Edit, Progress, Stage};
use super::workload::Job;

/// Counters are read in this order and written in the opposite one, so that none is ever ahead of the next.
const STAGES: [Stage; 3] = [Stage::Synced, Stage::Done, Stage::Begun];

/// What one machine's writers have done since its last news.
#[derive(Debug, Serialize, Deserialize)]
pub struct News {
    pub nodes: Range<u32>,
    /// By writer and stage. These are small numbers, which take a byte each.
    gains: Vec<[Progress; 3]>,
    /// The changes that were begun, writer after writer.
    edits: Vec<Edit>,
}

/// Remembers what has been told of this machine's writers.
pub struct Reporter {
    nodes: Range<u32>,
    told: Vec<(u32, [Progress; 3])>,
}

impl Reporter {
    pub fn new(job: &Job) -> Self {
        let nodes = job.local_nodes.clone();
        Self { told: writers_on(job, &nodes).map(|writer| (writer, Default::default())).collect(), nodes }
    }

    pub fn news(&mut self, board: &Board) -> News {
        let mut news = News { nodes: self.nodes.clone(), gains: Vec::new(), edits: Vec::new() };
        for (writer, told) in &mut self.told {
            let now = STAGES.map(|stage| board.progress(*writer, stage));
            news.edits.extend((told[2].changes..now[2].changes).map(|nth| board.change(*writer, nth)));
            news.gains.push(std::array::from_fn(|stage| Progress {
                files: now[stage].files - told[stage].files,
                changes: now[stage].changes - told[stage].changes,
            }));
            *told = now;
        }
        news
    }

    /// The first machine has had all the news so far.
    pub fn note_heard(&self, board: &Board) {
        self.told.iter().for_each(|(writer, told)| board.post_told(*writer, told[2].changes));
    }
}

impl News {
    pub fn post(&self, job: &Job, board: &Board) -> Result<()> {
        let is_whole = self.gains.len() == self.nodes.len() * job.shape.writers as usize
            && self.edits.len() as u64 == self.gains.iter().map(|gains| gains[2].changes).sum::<u64>();
        ensure!(is_whole, "the news of nodes {:?} doesn't fit this run", self.nodes);
        let mut edits = self.edits.iter();
        for (writer, gains) in writers_on(job, &self.nodes).zip(&self.gains) {
            let noted = board.progress(writer, Stage::Begun).changes;
            for (nth, edit) in (noted..noted + gains[2].changes).zip(&mut edits) {
                board.note_change(writer, nth, *edit)?;
            }
            for (stage, gain) in STAGES.into_iter().zip(gains).rev() {
                let Progress { files, changes } = board.progress(writer, stage);
                board.post(
                    writer,
                    stage,
                    Progress { files: files + gain.files, changes: changes + gain.changes },
                );
            }
        }
        Ok(())
    }
}

pub fn writers_on(job: &Job, nodes: &Range<u32>) -> impl Iterator<Item = u32> {
    nodes.clone().flat_map(|node| job.writers_of(node))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ingest::workload::{Change, FileId, Workload};

    #[test]
    fn a_copy_of_the_board_has_every_counter_and_change() {
        let job = Job { local_nodes: 1..3, ..Workload::for_test("--nodes 4").job };
        let (board, copy) = (Board::create(8).unwrap(), Board::create(8).unwrap());
        let edit = |writer, nth: u64| Edit {
            earlier: nth.checked_sub(1).map(|run| run as usize),
            file: FileId::new(writer, nth),
            change: Change::NewStation,
        };
        let mut reporter = Reporter::new(&job);
        for round in 1..4 {
            for writer in job.local_writers() {
                for (stage, scale) in STAGES.into_iter().zip(1..) {
                    let changes = round * scale * u64::from(writer - 1);
                    (0..changes).for_each(|nth| board.note_change(writer, nth, edit(writer, nth)).unwrap());
                    board.post(writer, stage, Progress { files: 100 * round * scale, changes });
                }
            }
            reporter.news(&board).post(&job, &copy).unwrap();
            assert_eq!(STAGES.map(|stage| copy.view(stage)), STAGES.map(|stage| board.view(stage)));
            for (writer, begun) in (0..).zip(copy.view(Stage::Begun)) {
                assert!((0..begun.changes).all(|nth| copy.change(writer, nth) == edit(writer, nth)));
            }
        }
    }
}
