//! How a standby knows that its copy has every commit that was acknowledged before a search.
//!
//! The leader tells the first store of each batch that it has flushed, and only then acknowledges it. So the standby asks
//! that store how far the journal goes. It has those batches already as a rule, since it is sent each before that is
//! written. Neither waits for the other: no search for the leader's link, and no commit or failover for the standby.
//!
//! A store that restarts forgets what it was told. So its word counts only from the first batch that the leader began
//! while it knew that start of the store. Failing that, or when the answer is late, the standby asks the leader.
//!
//! Invariant: whoever is asked, it is asked *after* the search arrived.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use shoal_disk::{Meter, Told, Volume};
use shoal_env::{Env, Mark, Signal};
use shoal_format::Term;
use shoal_format::follow::Proposal;
use shoal_format::journal::JournalPos;
use shoal_format::wire::Cost;

use crate::view;

/// Several round trips. After that a machine has stalled or a packet is lost, and the other way may be quicker.
const PATIENCE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Freshness {
    known: Mutex<Known>,
    /// There is a question to ask, or a batch to apply.
    wanted: Signal,
    advanced: Signal,
}

#[derive(Default)]
struct Known {
    /// Those after `applied`, in order.
    batches: VecDeque<Proposal>,
    applied: JournalPos,
    durable: JournalPos,
    /// The start of the first store that is told of all batches from this place on, for as long as it runs.
    told_from: Option<(u64, JournalPos)>,
    /// The questions to the leader, by number. One serves all who are waiting.
    wanted: u64,
    asked: u64,
    answered: u64,
    searches: u64,
}

impl Freshness {
    /// For a copy that goes up to `end`.
    pub fn new(end: JournalPos) -> Self {
        Self {
            known: Mutex::new(Known { applied: end, durable: end, ..Known::default() }),
            ..Self::default()
        }
    }

    /// Returns once the copy has all that the leader of `term` had published at the call. Says whether it is sure that
    /// no later leader had published anything.
    pub async fn catch_up(
        &self,
        env: &Env,
        volume: &Volume,
        copy: &view::Reader,
        term: Term,
        searches: u64,
        meter: &Meter,
    ) -> bool {
        self.known.lock().searches += searches;
        let by_store = async {
            let cost =
                |told: &_| if matches!(told, Ok(Some(_))) { Cost::ROUND_TRIP } else { Cost::default() };
            let told = meter.count(volume.arbiter().told(), cost).await.ok().flatten();
            match told.and_then(|told| self.believe(told, term)) {
                Some(end) => self.reach(end).await,
                None => self.ask_leader(env, meter).await,
            }
            told.is_some_and(|told| told.term == term)
        };
        let by_leader = async {
            env.sleep(PATIENCE).await;
            // A new leader takes every disk before it serves, but for those that were emptied. We may know that only now.
            let second = volume.second();
            let lead = OptionFuture::from(second.map(|(_, disk)| disk.lead()));
            matches!(futures::join!(self.ask_leader(env, meter), lead), ((), Some(Ok(lead))) if lead.term == term)
                && second.is_some_and(|(index, _)| !copy.read().state.removals().emptied.contains(&index))
        };
        tokio::select! {
            biased;
            leads = by_store => leads,
            leads = by_leader => leads,
        }
    }

    /// The place beyond which nothing was published, if the store's answer shows that.
    fn believe(&self, told: Told, term: Term) -> Option<JournalPos> {
        let mut known = self.known.lock();
        let (_, from) = known.told_from.filter(|(boot_id, _)| *boot_id == told.boot_id)?;
        let end = told.written.filter(|written| written.term == term && told.term == term)?.end;
        known.durable = known.durable.max(end);
        drop(known);
        self.wanted.raise();
        Some(end.max(from))
    }

    async fn reach(&self, end: JournalPos) {
        self.advanced.when(|| self.known.lock().applied >= end).await;
    }

    async fn ask_leader(&self, env: &Env, meter: &Meter) {
        env.mark(Mark::SearchWaitedForLeader);
        let (wanted, round_trips) = {
            let known = &mut *self.known.lock();
            known.wanted = known.asked + 1;
            (known.wanted, known.wanted - known.answered)
        };
        self.wanted.raise();
        let answer =
            || Some(self.known.lock()).filter(|known| known.answered >= wanted).map(|known| known.durable);
        let end = meter.count(self.advanced.until(answer), |_| Cost { round_trips, ..Cost::default() }).await;
        self.reach(end).await;
    }

    pub async fn until_question_is_wanted(&self) {
        self.wanted.when(|| Some(self.known.lock()).is_some_and(|known| known.wanted > known.asked)).await;
    }

    /// Has `send` put a question, with the count of searches since the last, and waits for the answer.
    pub async fn ask(&self, send: impl FnOnce(u64)) {
        let (number, searches) = {
            let known = &mut *self.known.lock();
            known.asked += 1;
            (known.asked, std::mem::take(&mut known.searches))
        };
        send(searches);
        self.advanced.when(|| self.known.lock().answered >= number).await;
    }

    /// Takes the leader's [`Changes`](shoal_format::follow::Changes).
    pub fn hear(&self, batches: Vec<Proposal>, published: JournalPos, is_answer: bool) {
        let mut known = self.known.lock();
        for batch in batches {
            if known.told_from.is_none_or(|(boot_id, _)| boot_id != batch.boot_id) {
                known.told_from = Some((batch.boot_id, batch.place.start));
            }
            known.batches.push_back(batch);
        }
        known.durable = known.durable.max(published);
        known.answered += u64::from(is_answer);
        drop(known);
        self.wanted.raise();
        self.advanced.raise();
    }

    /// Shows `apply` each batch once it is known to be durable, until that fails.
    pub async fn apply_all<E>(&self, mut apply: impl FnMut(&Proposal) -> Result<(), E>) -> E {
        loop {
            let next = || {
                let Known { batches, durable, .. } = &mut *self.known.lock();
                batches.pop_front_if(|batch| batch.place.end <= *durable)
            };
            let batch = self.wanted.until(next).await;
            if let Err(error) = apply(&batch) {
                return error;
            }
            self.known.lock().applied = batch.place.end;
            self.advanced.raise();
        }
    }
}
