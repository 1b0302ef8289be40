//! Hands on the locks that others need from a silent node, which stays a member ([`shoal_format::forfeit`]).
//!
//! In this order: its connection is cut; the journal refuses its commits; and only then is a lock taken. It needs no fence
//! at the disks, since it writes only into its own space, and keeps that.
//!
//! It is welcomed again once its hello declares nothing that was taken. Every uncommitted change lies under a lock, so
//! then no other node has read or written a key that it changed. Others may have changed what it only read, but they
//! did so later, and could have done the same had it committed in time.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use shoal_env::{Mark, Milestone};
use shoal_format::features::FORFEITS;
use shoal_format::file_lock::FileLock;
use shoal_format::forfeit::{Declaration, WHILE_LINGERING};
use shoal_format::lock::Mode;
use shoal_format::record::{Record, Refusal};
use shoal_format::{Incarnation, KeyRange};
use tracing::info;

use super::{Members, Roster, Seat};
use crate::events::Accused;
use crate::locks::{LANE, broken};

/// How far a seat has come in this. The numbers are the token of the journal's record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Forfeit {
    No,
    /// The record isn't durable yet.
    Beginning,
    UnderWay(u64),
    /// It has given up all that was taken, and no more is. If it falls silent before its welcome, it is closed.
    Ending(u64),
    /// It is closed once its kernel has been cleared. An earlier leader took locks from it, or we have [given up](Members::give_up_on).
    Inherited,
}

impl Members {
    /// Whether a node that has locks on keys which others need is better kept than closed.
    pub(super) fn is_worth_keeping(&self, who: Incarnation, seat: &Seat) -> bool {
        let has_stake = match seat.forfeit {
            Forfeit::No => {
                self.lock_servers.are_any() || seat.holder.is_some_and(|holder| self.locks.has_stake(holder))
            }
            Forfeit::Beginning | Forfeit::UnderWay(_) => true,
            Forfeit::Ending(_) | Forfeit::Inherited => false,
        };
        !seat.undeclared
            && has_stake
            && !self.wardens.has_gone(who)
            && self.published.read().state.features.has(FORFEITS)
    }

    /// Whether it is back, and waits only for our disk.
    pub(super) fn awaits_welcome(&self, who: Incarnation, seat: &Seat) -> bool {
        matches!(seat.forfeit, Forfeit::Ending(_))
            && self.published.read().state.forfeiting().contains_key(&who)
    }

    /// For a node that is worth keeping. True if [`Members::begin_forfeit`] must follow.
    pub(super) fn take_locks(&self, who: Incarnation, seat: &mut Seat) -> bool {
        match (seat.forfeit, seat.holder) {
            (Forfeit::No, Some(holder)) => {
                seat.forfeit = Forfeit::Beginning;
                self.locks.hang_up(holder);
                return true;
            }
            (Forfeit::UnderWay(_) | Forfeit::Inherited, Some(holder)) if !seat.undeclared => {
                seat.takings += 1;
                if seat.forfeit == Forfeit::Inherited {
                    self.locks.give_up_on(holder);
                }
                self.locks.take_from(holder);
                self.lock_servers.take_from(who);
            }
            _ => {}
        }
        false
    }

    /// For a node that has a stand-in, and whose kernel keeps nothing.
    pub(super) fn take_file_locks(&self, seat: &mut Seat) {
        if let (Forfeit::UnderWay(_), Some(holder)) = (seat.forfeit, seat.holder) {
            seat.takings += 1;
            self.locks.take_file_locks_from(holder);
        }
    }

    /// Refused only if the node has been closed.
    pub(super) async fn begin_forfeit(&self, accused: Accused) -> Result<(), Refusal> {
        let who = accused.who;
        let is_guarded = self.is_guarded(who);
        let token = self.env.random() & !WHILE_LINGERING | if is_guarded { WHILE_LINGERING } else { 0 };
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
                self.take_locks(who, seat);
            }
        });
        Ok(())
    }

    /// For a hello. Gives some of its `locks` that the node must give up first. If there are none, it may be welcomed.
    pub async fn end_forfeit(
        self: &Arc<Self>,
        who: Incarnation,
        locks: &[(KeyRange, Mode)],
        file_locks: &[FileLock],
        attempt: u64,
    ) -> io::Result<Vec<(KeyRange, bool)>> {
        let too_late = || broken("the hello is too late");
        let look = |roster: &mut Roster| {
            roster.seats.get(&who).map(|seat| (seat.forfeit, seat.undeclared, seat.takings))
        };
        let token = match self.with_roster(look) {
            None | Some((Forfeit::No, ..)) => return Ok(Vec::new()),
            Some((Forfeit::Beginning | Forfeit::Inherited, ..)) => return Err(too_late()),
            Some((Forfeit::Ending(token), ..)) => token,
            // The locks have moved, so whoever knew what was taken may have gone.
            Some((Forfeit::UnderWay(_), true, _)) => {
                self.let_retire(who).await;
                return Ok(Vec::new());
            }
            before @ Some((Forfeit::UnderWay(token), false, _)) => {
                let holder = self.with_roster(|roster| roster.latest_holder(who, attempt));
                if !self.locks.stop_taking_file_locks_from(holder.ok_or_else(too_late)?, file_locks) {
                    self.let_retire(who).await;
                    return Ok(Vec::new());
                }
                let forfeited = self.stop_taking(Declaration { who, attempt, locks: locks.into() }).await;
                let forfeited = forfeited.ok_or_else(too_late)?;
                if !forfeited.is_empty() {
                    return Ok(forfeited);
                }
                let roster = &mut *self.roster.lock();
                if look(roster) != before || roster.is_too_late(who, attempt) {
                    return Err(too_late());
                }
                roster.end_forfeit(who, token, attempt, self.env.now());
                self.env.witness(Milestone::Restored(who));
                token
            }
        };
        // Its silence doesn't count until this is durable, so it must be written even if the node hangs up.
        let journal = self.journal.clone();
        let ending = async move { journal.append(Record::Forfeit { who, token, is_over: true }).await }
            .boxed()
            .shared();
        self.env.detach(LANE, ending.clone().map(drop));
        ending.await.map_err(broken)?;
        self.env.mark(Mark::NodeRestored);
        info!(event = "node_restored", incarnation = who.0, "a fenced node is back, and has lost nothing");
        Ok(Vec::new())
    }

    /// Gives some of the declared locks that were taken, here or by lock servers.
    async fn stop_taking(&self, declaration: Declaration) -> Option<Vec<(KeyRange, bool)>> {
        let who = declaration.who;
        let (here, elsewhere) = self.with_roster(|roster| {
            let holder = roster.latest_holder(who, declaration.attempt)?;
            // Or a reader that goes through its files would take more before each of its hellos.
            if roster.excuse_long_hello(who) {
                roster.hear(who, self.env.now());
            }
            Some((self.locks.stop_taking_from(holder), self.lock_servers.stop_taking(&declaration)))
        })?;
        let elsewhere = futures::future::try_join_all(elsewhere).await.ok()?.concat();
        Some([here.among(&declaration.locks), elsewhere].concat())
    }

    /// Closes a node that can't carry on without what was taken, or has no need to.
    pub async fn let_retire(self: &Arc<Self>, who: Incarnation) {
        let is_first = self.with_roster(|roster| {
            let seat = roster
                .seats
                .get_mut(&who)
                .filter(|seat| matches!(seat.forfeit, Forfeit::UnderWay(_)) && seat.guard.is_none());
            seat.is_some_and(|seat| !std::mem::replace(&mut seat.closing, true))
        });
        if is_first {
            // It must be closed even if it hangs up.
            let members = self.clone();
            let closing = async move { members.send_away(who).await }.boxed().shared();
            self.env.detach(LANE, closing.clone());
            closing.await;
        }
    }

    /// An earlier leader took locks from these, and we can't know which. It had seen their leases out.
    pub(super) async fn close_inherited_forfeits(&self) {
        let mut inherited = self.published.read().state.forfeiting();
        self.with_roster(|roster| {
            inherited.retain(|who, _| roster.seats.get(who).is_none_or(|it| it.forfeit != Forfeit::Inherited))
        });
        futures::future::join_all(inherited.into_keys().map(|who| self.send_away(who))).await;
    }

    async fn send_away(&self, who: Incarnation) {
        // Refused only if it is closed already.
        let _ = self.close_for(who, self.settings.absence_timeout).await;
    }
}
