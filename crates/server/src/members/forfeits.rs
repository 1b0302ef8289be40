//! Hands on the locks that others need from a silent node, which stays a member ([`shoal_format::forfeit`]).
//!
//! In this order: its connection is cut; the journal refuses its commits; and only then is a lock taken. It needs no fence
//! at the disks, since it writes only into its own space, and keeps that.
//!
//! It is welcomed again once its hello declares nothing that was taken. Every uncommitted change lies under a lock, so
//! then no other node has read or written a key that it changed. Others may have changed what it only read, but they
//! did so later, and could have done the same had it committed in time.

use std::io;

use shoal_env::{Mark, Milestone};
use shoal_format::features::FORFEITS;
use shoal_format::forfeit::Forfeited;
use shoal_format::lock::Mode;
use shoal_format::record::{Record, Refusal};
use shoal_format::{Incarnation, KeyRange};
use tracing::info;

use super::{Members, Roster, Seat};
use crate::events::Accused;
use crate::locks::broken;

/// How far a seat has come in this. The numbers are the token of the journal's record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Forfeit {
    No,
    /// The record isn't durable yet.
    Beginning,
    UnderWay(u64),
    /// It has given up all that was taken, and no more is. If it falls silent before its welcome, it is closed.
    Ending(u64),
}

impl Members {
    /// Whether a node that has locks on keys which others need is better kept than closed.
    pub(super) fn is_worth_keeping(&self, who: Incarnation, seat: &Seat) -> bool {
        let has_stake = match seat.forfeit {
            Forfeit::No => seat.holder.is_some_and(|holder| self.locks.has_stake(holder)),
            Forfeit::Beginning | Forfeit::UnderWay(_) => true,
            Forfeit::Ending(_) => false,
        };
        has_stake && !self.wardens.has_gone(who) && self.published.read().state.features.has(FORFEITS)
    }

    /// For such a node. True if [`Members::begin_forfeit`] must follow.
    pub(super) fn take_locks(&self, seat: &mut Seat) -> bool {
        match (seat.forfeit, seat.holder) {
            (Forfeit::No, Some(holder)) => {
                seat.forfeit = Forfeit::Beginning;
                self.locks.hang_up(holder);
                return true;
            }
            (Forfeit::UnderWay(_), Some(holder)) => self.locks.take_from(holder),
            _ => {}
        }
        false
    }

    /// Refused only if the node has been closed.
    pub(super) async fn begin_forfeit(&self, accused: Accused) -> Result<(), Refusal> {
        let who = accused.who;
        let token = self.env.random();
        let record = Record::Forfeit { who, token, is_over: false };
        let (counter, ticket) =
            self.journal.enqueue(record, |accounts| accounts.members[&who].counter).await?;
        self.journal.durable(ticket).await;
        self.env.witness(Milestone::Forfeiting { who, counter });
        self.env.mark(Mark::LocksForfeited);
        self.events.note_fence(accused);
        self.with_roster(|roster| {
            if let Some(seat) = roster.seats.get_mut(&who) {
                seat.forfeit = Forfeit::UnderWay(token);
                self.take_locks(seat);
            }
        });
        Ok(())
    }

    /// For a hello. Gives some of its `locks` that the node must give up first. If there are none, it may be welcomed.
    pub async fn end_forfeit(
        &self,
        who: Incarnation,
        locks: &[(KeyRange, Mode)],
        attempt: u64,
    ) -> io::Result<Vec<(KeyRange, bool)>> {
        let stop_taking = |seat: &Seat| match seat.forfeit {
            Forfeit::UnderWay(token) | Forfeit::Ending(token) => {
                Some((token, self.locks.stop_taking_from(seat.holder?)))
            }
            Forfeit::No | Forfeit::Beginning => None,
        };
        let look =
            |roster: &mut Roster| (roster.seats.get(&who).and_then(stop_taking), roster.is_forfeiting(who));
        let (token, taken) = match self.with_roster(look) {
            (Some(stopped), _) => stopped,
            (None, true) => return Err(broken("the node is being fenced")),
            (None, false) => return Ok(Vec::new()),
        };
        // There may be any number of locks, so this is done under no mutex.
        let forfeited = Vec::from_iter(taken.among(locks).take(Forfeited::MAX_LOCKS));
        self.with_roster(|roster| {
            if roster.is_too_late(who, attempt) {
                return Err(broken("the hello is too late"));
            }
            // Or a reader that goes through its files would take more before each of its hellos.
            if roster.excuse_long_hello(who) {
                roster.hear(who, self.env.now());
            }
            if forfeited.is_empty() {
                let taken_now = roster.seats.get(&who).and_then(stop_taking);
                if !taken_now.is_some_and(|(_, now)| std::sync::Arc::ptr_eq(&now, &taken)) {
                    return Err(broken("more locks were taken meanwhile"));
                }
                roster.end_forfeit(who, token, attempt, self.env.now());
                self.env.witness(Milestone::Restored(who));
            }
            Ok(())
        })?;
        if forfeited.is_empty() {
            self.journal.append(Record::Forfeit { who, token, is_over: true }).await.map_err(broken)?;
            self.env.mark(Mark::NodeRestored);
            info!(
                event = "node_restored",
                incarnation = who.0,
                "a node that forfeited locks is back, and has lost no change"
            );
        }
        Ok(forfeited)
    }

    /// Closes a node that can't carry on without what was taken, or has no need to.
    pub async fn let_retire(&self, who: Incarnation) {
        let is_first = self.with_roster(|roster| {
            let seat = roster.seats.get_mut(&who).filter(|seat| matches!(seat.forfeit, Forfeit::UnderWay(_)));
            seat.is_some_and(|seat| !std::mem::replace(&mut seat.closing, true))
        });
        if is_first {
            self.send_away(who).await;
        }
    }

    /// An earlier leader took locks from these, and we can't know which. It had seen their leases out.
    pub(super) async fn close_inherited_forfeits(&self) {
        let inherited = self.published.read().state.forfeiting();
        futures::future::join_all(inherited.into_keys().map(|who| self.send_away(who))).await;
    }

    async fn send_away(&self, who: Incarnation) {
        // Refused only if it is closed already.
        let _ = self.journal.append(Record::Away { who, left: self.settings.absence_timeout }).await;
    }
}
