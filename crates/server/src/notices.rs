//! Tells nodes of changes to what their kernels keep for ever.
//!
//! A kernel judges `chmod`, `chown`, `utimes` and the sticky bit by the owner that it last saw, however
//! long ago, and refuses without asking its node. No lock says which kernels have seen a file, since
//! they keep one for as long as a program has it open or stands in it. So a new owner waits for all.
//!
//! Some calls end a file at the size that the kernel last saw. Those need it open, and a lock does say
//! who may have it open.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use shoal_env::Signal;
use shoal_format::wire::{Notice, Reply, Ticket, ToNode};
use shoal_format::{Incarnation, Ino};

use crate::leader::Leader;
use crate::roster::Seat;

#[derive(Default)]
pub struct Notices {
    /// Who has answered each that is under way, and whether they heeded it.
    noted: Mutex<BTreeMap<u64, BTreeMap<Incarnation, bool>>>,
    answered: Signal,
}

impl Notices {
    pub fn note(&self, ticket: Ticket, who: Incarnation, is_heeded: bool) {
        self.noted
            .lock()
            .entry(ticket.number)
            .and_modify(|noted| *noted.entry(who).or_default() |= is_heeded);
        self.answered.raise();
    }
}

struct Posted<'a>(&'a Notices, Ticket);

impl Drop for Posted<'_> {
    fn drop(&mut self) {
        self.0.noted.lock().remove(&self.1.number);
    }
}

/// Returns once each node that it may concern has answered, or has lost its lease. Such a node isn't fenced
/// for this: it gets the notice when it wakes, or looks at all its files again when it reconnects.
pub async fn announce(leader: &Leader, by: Incarnation, ino: Ino, notice: Notice) -> Reply {
    let Leader { env, settings, notices, .. } = leader;
    let ticket = Ticket { ino, number: env.random() };
    notices.noted.lock().insert(ticket.number, BTreeMap::new());
    let _posted = Posted(notices, ticket);
    let mut told = BTreeSet::new();
    loop {
        let (mut awaited, mut lapsed) = (Vec::new(), Vec::new());
        leader.with_roster(|roster| {
            let (openers, now) = (roster.locks.openers(ino), env.now());
            let is_opener =
                |seat: &Seat| seat.holder.map_or(seat.undeclared, |holder| openers.contains(&holder));
            let others = roster.seats.iter().filter(|(who, _)| **who != by);
            for (who, seat) in others.filter(|(_, seat)| notice == Notice::Owner || is_opener(seat)) {
                if let Some(holder) = seat.holder.filter(|holder| told.insert(*holder)) {
                    roster.send(holder, &ToNode::Notice(ticket, notice));
                }
                if now - seat.last_heard <= settings.lease { &mut awaited } else { &mut lapsed }.push(*who);
            }
        });
        let all_noted = notices.answered.until(|| {
            let noted = &notices.noted.lock()[&ticket.number];
            let is_heeded = || !lapsed.is_empty() || noted.values().any(|is_heeded| *is_heeded);
            awaited.iter().all(|who| noted.contains_key(who)).then(is_heeded)
        });
        if let Ok(is_heeded) = env.timeout(settings.heartbeat, all_noted).await {
            return if is_heeded { Reply::Done } else { Reply::Unheeded };
        }
    }
}
