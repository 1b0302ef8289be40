//! Tells every node that a file has a new owner.
//!
//! A kernel judges `chmod`, `chown`, `utimes` and the sticky bit by the owner that it last saw, however
//! long ago, and refuses without asking its node. No lock says which kernels have seen a file, since
//! they keep one for as long as a program has it open or stands in it. So the change waits for all.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use shoal_env::Signal;
use shoal_format::wire::{Ticket, ToNode};
use shoal_format::{Incarnation, Ino};

use crate::leader::Leader;

#[derive(Default)]
pub struct Notices {
    /// Who has answered each that is under way.
    noted: Mutex<BTreeMap<u64, BTreeSet<Incarnation>>>,
    answered: Signal,
}

impl Notices {
    pub fn note(&self, ticket: Ticket, who: Incarnation) {
        self.noted.lock().entry(ticket.number).and_modify(|noted| _ = noted.insert(who));
        self.answered.raise();
    }
}

struct Posted<'a>(&'a Notices, Ticket);

impl Drop for Posted<'_> {
    fn drop(&mut self) {
        self.0.noted.lock().remove(&self.1.number);
    }
}

/// Returns once each node but `by` has answered, or has lost its lease. Such a node isn't fenced for
/// this: it gets the notice when it wakes, or looks at all its files again when it reconnects.
pub async fn announce_owner(leader: &Leader, by: Incarnation, ino: Ino) {
    let Leader { env, settings, notices, .. } = leader;
    let ticket = Ticket { ino, number: env.random() };
    notices.noted.lock().insert(ticket.number, [by].into());
    let _posted = Posted(notices, ticket);
    let mut told = BTreeSet::new();
    loop {
        let awaited: BTreeSet<Incarnation> = leader.with_roster(|roster| {
            let others = || roster.seats.iter().filter(|(who, _)| **who != by);
            for holder in others().filter_map(|(_, seat)| seat.holder).filter(|holder| told.insert(*holder)) {
                roster.send(holder, &ToNode::NewOwner(ticket));
            }
            let leased = others().filter(|(_, seat)| env.now() - seat.last_heard <= settings.lease);
            leased.map(|(who, _)| *who).collect()
        });
        let all_noted = notices.answered.when(|| {
            let noted = &notices.noted.lock()[&ticket.number];
            noted.len() > awaited.len() && awaited.is_subset(noted)
        });
        if env.timeout(settings.heartbeat, all_noted).await.is_ok() {
            return;
        }
    }
}
