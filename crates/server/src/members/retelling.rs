//! Makes up for the notices of larger sizes that went with an earlier leader.
//!
//! A writer that lives sends them again. One that doesn't come back can't, though its commit may be in, and nobody knows which
//! files it made longer. So before such a node is fenced, every follower takes in the committed sizes of all that it follows
//! (`node/kernel_cache/size/after_failover.rs`). Until then the writer's locks stay, so no call shows an end that a later one could miss.

use std::sync::Arc;

use shoal_env::Instant;
use shoal_format::wire::{Notice, Reply};
use shoal_format::{Incarnation, Ino};
use tokio::sync::oneshot::Receiver;

use super::{Members, Posted, Roster};

/// Once is enough, since only what earlier leaders committed is in doubt.
#[derive(Default)]
pub enum Retelling {
    #[default]
    NotNeeded,
    UnderWay(Receiver<Reply>),
    Done,
}

impl Retelling {
    /// For each round of the leader's watch. It begins early enough to be done by the end of the lease.
    pub fn go_on(&mut self, members: &Arc<Members>, roster: &Roster, now: Instant) {
        let is_overdue = |who| {
            roster.seats.get(who).is_some_and(|seat| now - seat.last_heard > members.settings.lease / 2)
        };
        match self {
            Self::NotNeeded if roster.may_owe_notices.iter().any(is_overdue) => {
                let nobody = Incarnation(0);
                *self = Self::UnderWay(
                    Posted::new(members, roster, nobody, Ino::ROOT, Notice::Lost).see_through(),
                );
            }
            Self::UnderWay(reply) if !reply.is_empty() => *self = Self::Done,
            _ => {}
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self, Self::Done)
    }
}
