//! Carries out compactions: writes their slices, and publishes them.
//!
//! Any of the [workers](crate::workers) writes a slice. If a helping server's is wrong, the lane just starts again
//! from what is published.
//!
//! Publishing takes two flushes, one after the other. The next slice is written meanwhile, which is safe
//! because it reads nothing that the last one frees. Slices that gather in that time share their flushes.
//!
//! Invariants: slices are journalled in the order in which they were written, each after it is flushed,
//! and none after one that failed; when [`compact`] returns, all that it journalled is published.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::{join, join_all};
use shoal_disk::{Error, Result};
use shoal_env::Mark;
use shoal_format::catalog::{Body, Segment, SortedFile, clip};
use shoal_format::record::{Record, Refusal, Slice, Turnover};
use shoal_format::work::{self, CompactJob, Product, Sliced};
use shoal_format::{CommitNo, ExtentSet, Settings};
use shoal_tags::ENTRY_BYTES;

use super::{Compactor, Tools};
use crate::journal::overlap_if_cut;
use crate::pace::{Work, keep_to};
use crate::space::{Budget, Loan};
use crate::workers::{Done, Receipt};

/// The most slices that share a flush.
const GROUP: usize = 64;

/// A slice that has yet to be flushed and published.
type Written = (Slice, Turnover, Receipt);

/// What is left to do of one compaction.
#[derive(Clone)]
pub struct Job {
    pub first: CommitNo,
    pub last: CommitNo,
    pub inputs: Vec<Body>,
    pub begun: bool,
}

/// Sums up a compaction's inputs.
#[derive(Default)]
pub struct Intake {
    bytes: u64,
    overlap: u64,
}

impl Intake {
    /// Gives the [space that is needed](Job::space_needed) for these and all before.
    pub fn add<'a>(&mut self, inputs: impl IntoIterator<Item = &'a Body>, budget: &Budget) -> u64 {
        for input in inputs {
            self.bytes += input.iter().map(|segment| segment.space.bytes()).sum::<u64>();
            self.overlap += overlap_if_cut([input]);
        }
        self.bytes.min(self.overlap + budget.segment_bytes().min(budget.working_reserve() / 16))
    }
}

impl Job {
    /// Of neighbours, oldest first.
    pub fn of<'a>(files: impl Iterator<Item = &'a SortedFile>) -> Option<Self> {
        let files: Vec<_> = files.collect();
        Some(Job {
            first: files.first()?.first,
            last: files.last()?.last,
            inputs: files.iter().map(|file| file.body.clone()).collect(),
            begun: false,
        })
    }

    pub fn rest_of(file: &SortedFile) -> Self {
        let SortedFile { first, last, .. } = *file;
        Job { first, last, inputs: file.inputs.clone(), begun: true }
    }

    /// The space that it can't do without, beyond what its inputs take.
    pub fn space_needed(&self, budget: &Budget) -> u64 {
        Intake::default().add(&self.inputs, budget)
    }

    /// Moves on past a slice, as the catalog will when that is published.
    fn pass(&mut self, sliced: Sliced, receipt: Receipt) -> Written {
        let Sliced { output, resume, moved, .. } = sliced;
        let is_passed = |input: &&Segment| resume.as_ref().is_none_or(|resume| input.part.last < *resume);
        let freed =
            self.inputs.iter().flatten().filter(is_passed).flat_map(|input| input.space.iter()).collect();
        let used = output.as_ref().map(|output| output.space.clone()).unwrap_or_default();
        match &resume {
            Some(resume) => clip(&mut self.inputs, resume),
            None => self.inputs.clear(),
        }
        let space = Turnover { used, helper: receipt.helper(), freed };
        (Slice { first: self.first, last: self.last, output, resume, moved }, space, receipt)
    }
}

/// Does one slice of each job, side by side, and more until `stretch` has passed.
pub async fn compact(
    compactor: &Arc<Compactor>,
    jobs: &[Job],
    settings: &Settings,
    stretch: Duration,
) -> Result<()> {
    let allocator = &compactor.tools.allocator;
    let loan = Arc::new(Loan::for_slices(allocator));
    let (sender, receiver) = unbounded();
    let writing = write(compactor, &loan, jobs.to_vec(), settings, stretch, sender);
    let (written, published) = join(writing, publish(compactor, &loan, receiver)).await;
    // Before the loan's space goes back: a write that isn't flushed may yet be sent again.
    compactor.tools.index_volume.flush().await?;
    // What was written after a slice that was refused started from a wrong place, so its errors mean nothing.
    if published? { written } else { Ok(()) }
}

async fn write(
    compactor: &Compactor,
    loan: &Arc<Loan>,
    mut jobs: Vec<Job>,
    settings: &Settings,
    stretch: Duration,
    written: UnboundedSender<Written>,
) -> Result<()> {
    let Tools { env, index_volume: volume, .. } = &compactor.tools;
    let end = env.now() + stretch;
    loop {
        let (started, is_late) = (env.now(), jobs.len() as u64 > settings.compact_jobs);
        let start = |job: &Job| {
            env.mark(Mark::CompactionBegun);
            let most = compactor.tools.allocator.budget().segment_bytes() / ENTRY_BYTES as u64;
            let (workers, entries) = (&compactor.tools.workers, settings.compact_slice_entries.min(most));
            let mut slot = if compactor.tools.allocator.is_short() {
                workers.take_leader()
            } else {
                workers.take_least_busy(None, is_late)
            };
            let job = work::Job::Compact(CompactJob { inputs: job.inputs.clone(), entries });
            async move {
                let Done { product, receipt } = slot.run(job, volume, loan).await?;
                let Product::Sliced(sliced) = product else { unreachable!("a product is of its job's kind") };
                Ok((sliced, receipt))
            }
        };
        let slices: Vec<Result<_>> = join_all(jobs.iter().map(start).collect::<Vec<_>>()).await;
        let read = slices.iter().flatten().map(|(sliced, _)| sliced.read).sum();
        keep_to(env, settings.compact_entries_per_s, read, started).await;
        for (job, sliced) in jobs.iter_mut().zip(slices) {
            let (sliced, receipt) = sliced?;
            if written.unbounded_send(job.pass(sliced, receipt)).is_err() {
                return Ok(());
            }
        }
        jobs.retain(|job| !job.inputs.is_empty());
        // When space is short, the next slice may need what this one frees.
        let must_wait = compactor.tools.allocator.is_low()
            || compactor.tools.allocator.is_short()
            || compactor.tools.allocator.holds_back(Work::Compacting);
        if jobs.is_empty() || must_wait || env.now() >= end {
            return Ok(());
        }
    }
}

/// False if a helping server's slice was refused.
async fn publish(compactor: &Compactor, loan: &Loan, written: UnboundedReceiver<Written>) -> Result<bool> {
    let mut groups = written.ready_chunks(GROUP);
    while let Some(group) = groups.next().await {
        compactor.tools.index_volume.flush().await?;
        let mut tickets = Vec::new();
        let queued = async {
            for (slice, space, receipt) in group {
                let borrowed = if space.helper.is_none() { space.used.clone() } else { ExtentSet::default() };
                match loan.pledge(&borrowed, Record::Compacted { slice, space }).await {
                    Ok(ticket) => tickets.push(ticket),
                    Err(Refusal(why)) if receipt.helper().is_some() => {
                        receipt.reject(&why);
                        return Ok(false);
                    }
                    Err(Refusal(why)) => {
                        compactor.tools.env.marks().add(Mark::Unbalanced, why.contains("balance").into());
                        return Err(Error::Volume(why));
                    }
                }
                receipt.accept();
            }
            Ok(true)
        }
        .await;
        for ticket in tickets {
            compactor.tools.journal.durable(ticket).await;
            compactor.tools.env.mark(Mark::CompactionSlice);
            compactor.compacted.raise();
        }
        if !queued? {
            return Ok(false);
        }
    }
    Ok(true)
}
