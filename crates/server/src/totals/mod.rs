//! Answers questions about the [totals](shoal_format::totals), and changes users' quotas. The nodes enforce those.
//!
//! They hold only commits, and an answer must hold all that any node has done. So every node commits first.

mod recount;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use shoal_disk::Volume;
use shoal_env::{Env, Instant};
use shoal_format::quota::{Problem, Subject};
use shoal_format::record::Record;
use shoal_format::totals::{Answer, Request, Step, Totals};
use shoal_format::wire::{Notice, Reply};
use shoal_format::{Incarnation, Ino, Settings};

use crate::backlog::Backlog;
use crate::election::Heartbeat;
use crate::journal::Journal;
use crate::members::{Late, Members};
use crate::space::Allocator;
use crate::view;

/// The pause after a round of commits, for each that it took. Any user can ask for rounds, and they must not swamp the merging.
const REST_PER_COMMIT: Duration = Duration::from_micros(250);
const HANDED_OVER_AT_ONCE: usize = 4096;

pub struct Accountant {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub heartbeat: Arc<Heartbeat>,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub allocator: Arc<Allocator>,
    pub members: Arc<Members>,
    pub backlog: Arc<Backlog>,
    pub rounds: Rounds,
    /// Held while the inodes are counted.
    pub counting: tokio::sync::Mutex<()>,
    /// Until then, the last node that was given abandoned directories may still be marking them as its own.
    pub next_handover: Mutex<Instant>,
}

/// In a round every node commits. All who come during one share the next.
#[derive(Default)]
pub struct Rounds {
    begun: AtomicU64,
    /// The last that ended, when another may begin, and who was late for it.
    ended: tokio::sync::Mutex<(u64, Instant, Option<Late>)>,
}

impl Accountant {
    pub async fn answer(&self, request: Request) -> Result<Reply, Late> {
        match &request {
            Request::Settle { is_urgent: true, subjects } => self.settle_for_writer(&subjects.0).await,
            Request::Beneath(_) | Request::Settle { .. } => self.join_round().await?,
            _ => {}
        }
        Ok(Reply::Totals(self.answer_from_commits(request).await))
    }

    async fn answer_from_commits(&self, request: Request) -> Result<Answer, Problem> {
        // A successor may have taken commits.
        self.heartbeat.confirm().await;
        match request {
            Request::Beneath(dir) => {
                return Ok(Answer::Beneath(self.look(|totals| totals.beneath(dir)).flatten()));
            }
            Request::Abandoned => return Ok(Answer::Abandoned(self.hand_over())),
            Request::Ready => {
                let until = self.env.now() + 2 * self.settings.lease;
                self.backlog.bulletins.outdate();
                while !self.look(|totals| totals.are_exact).ok_or(Problem::NoTotals)? {
                    if self.env.now() > until {
                        return Err(Problem::Uncounted);
                    }
                    self.env.sleep(self.settings.heartbeat / 4).await;
                }
            }
            Request::Settle { .. } => {
                let (now, lease) = (self.env.now(), self.settings.lease);
                if self
                    .members
                    .with_roster(|roster| roster.seats.values().any(|seat| now > seat.last_heard + lease / 2))
                {
                    *self.backlog.bulletins.silent_until.lock() = now + lease;
                }
                self.backlog.bulletins.outdate();
            }
            Request::LimitUser { uid, change } => {
                let record = Record::Totals(Step::UserLimited { uid, change });
                self.journal.append(record).await.map_err(|_| Problem::NoTotals)?
            }
            Request::Publish => {
                self.backlog.bulletins.outdate();
                self.members.tell_all(Notice::Quotas).answered().await;
            }
        }
        Ok(Answer::Done)
    }

    /// The directories that nodes with no lease were relabelling.
    fn hand_over(&self) -> Vec<(Ino, Incarnation)> {
        let marked = self.look(|totals| Vec::from_iter(totals.relabellings().map(|(dir, _, by)| (dir, by))));
        let (mut dirs, now, lease) = (marked.unwrap_or_default(), self.env.now(), self.settings.lease);
        self.members.with_roster(|roster| {
            dirs.retain(|(_, by)| roster.seats.get(by).is_none_or(|seat| now > seat.last_heard + lease))
        });
        let next = &mut *self.next_handover.lock();
        dirs.truncate(if now < *next { 0 } else { HANDED_OVER_AT_ONCE });
        if !dirs.is_empty() {
            *next = now + lease;
        }
        dirs
    }

    /// `None` if the volume lacks the feature.
    fn look<T>(&self, look: impl FnOnce(&Totals) -> T) -> Option<T> {
        self.published.read().state.features.totals().map(look)
    }

    /// Until then, no commit's sums may be journalled.
    pub fn is_counting(&self) -> bool {
        self.look(|_| ()).is_some()
    }

    /// A node that can't commit is waited for only while its heartbeats say that it has changes under these quotas.
    async fn settle_for_writer(&self, subjects: &[Subject]) {
        let outwaiting = async {
            self.env.sleep(self.settings.commit_is_overdue_after() + self.settings.longest_silence()).await;
            while self.backlog.bulletins.in_doubt(self.env.now()).iter().any(|it| subjects.contains(it)) {
                self.env.sleep(self.settings.heartbeat).await;
            }
        };
        match select(pin!(self.join_round()), pin!(outwaiting)).await {
            Either::Left((Err(late), outwaiting)) if !late.are_all_silent() => outwaiting.await,
            _ => {}
        }
    }

    async fn join_round(&self) -> Result<(), Late> {
        let too_early = self.rounds.begun.load(SeqCst);
        let mut ended = self.rounds.ended.lock().await;
        if ended.0 > too_early {
            return ended.2.clone().map_or(Ok(()), Err);
        }
        if ended.1 > self.env.now() {
            self.env.sleep(ended.1 - self.env.now()).await;
        }
        let last_commit = || self.published.read().state.catalog.last_commit.0;
        let (round, before) = (self.rounds.begun.fetch_add(1, SeqCst) + 1, last_commit());
        let outcome = self.members.have_all_commit(Notice::Counting, 2 * self.settings.lease).await;
        let rest = REST_PER_COMMIT.mul_f64((last_commit() - before) as f64);
        *ended = (round, self.env.now() + rest.min(self.settings.heartbeat), outcome.clone().err());
        outcome
    }
}
