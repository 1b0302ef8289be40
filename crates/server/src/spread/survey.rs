//! Asks every node which standbys it reaches, before any of them is given locks.
//!
//! A lock server grants nothing until every node has declared its locks there. So one node that can't reach it would stall
//! all the others, each time that it was tried. Nobody waits for a survey, since the leader grants the locks meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use shoal_env::Signal;
use shoal_format::Incarnation;
use shoal_format::wire::ToNode;

use super::Spreader;

#[derive(Default)]
pub struct Survey {
    latest: Mutex<Answers>,
    answered: Signal,
}

#[derive(Default)]
struct Answers {
    ticket: u64,
    servers: Vec<String>,
    awaited: BTreeSet<Incarnation>,
    /// Each with a node that said so.
    unreached: BTreeMap<String, Incarnation>,
}

impl Survey {
    pub fn note(&self, who: Incarnation, ticket: u64, places: &[usize]) {
        {
            let Answers { ticket: latest, servers, awaited, unreached } = &mut *self.latest.lock();
            if ticket == *latest && awaited.remove(&who) {
                unreached.extend(places.iter().filter_map(|place| Some((servers.get(*place)?.clone(), who))));
            }
        }
        self.answered.raise();
    }
}

impl Spreader {
    /// Gives those of the `servers` that some node doesn't reach. `None` if a member has yet to answer after a lease.
    pub(super) async fn unreached(&self, servers: Vec<String>) -> Option<BTreeMap<String, Incarnation>> {
        let (Survey { latest, answered }, ticket) = (&self.survey, self.env.random());
        self.members.with_roster(|roster| {
            let (question, mut awaited) =
                (ToNode::Dial { ticket, servers: servers.clone() }, BTreeSet::new());
            let answers = &mut *latest.lock();
            for (who, seat) in &roster.seats {
                if let Some(outbox) =
                    seat.holder.and_then(|it| roster.outboxes.get(&it)).filter(|it| it.protocol() >= 18)
                {
                    outbox.send(&question);
                    awaited.insert(*who);
                }
            }
            *answers = Answers { ticket, servers, awaited, unreached: BTreeMap::new() };
        });
        let until = self.env.now() + self.settings.lease;
        while self
            .env
            .timeout(self.settings.heartbeat, answered.when(|| latest.lock().awaited.is_empty()))
            .await
            .is_err()
        {
            // One that has left won't answer.
            self.members
                .with_roster(|roster| latest.lock().awaited.retain(|who| roster.seats.contains_key(who)));
            if self.env.now() > until {
                return None;
            }
        }
        Some(std::mem::take(&mut latest.lock().unreached))
    }
}
