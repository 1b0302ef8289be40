//! A busy directory's exact times, from its writers' stamps and with no recall (`server/locks/tallies.rs`).

use std::collections::BTreeMap;

use shoal_format::item::{Stamp, Stamps};
use shoal_format::key::range;
use shoal_format::lock::{Intent, Mode};
use shoal_format::wire::{Reply, Ticket, ToServer};
use shoal_format::{Ino, Key};

use crate::fs::File;
use crate::rings::Shut;
use crate::state::State;
use crate::txn::{Effect, Txn};
use crate::{Attr, Node, Result};

/// After so many changes with none by another node between them, we take the directory for ourselves.
const ALONE: u64 = 4;
const MAX_STREAKS: usize = 1024;

/// By directory: what other nodes add to its time, and how many changes we had made when that last differed.
#[derive(Default)]
pub struct Streaks(BTreeMap<Ino, (i128, u64)>);

impl State {
    /// One visitor can make a directory busy, and its only writer would then keep it so, at a few round trips for each name.
    fn writes_alone(&mut self, dir: Ino, all: Stamps) -> Option<bool> {
        let own = self.items.get(&Key::stamp(dir, self.life.as_ref()?.slot)).ok()??;
        let own = Stamp::decode(&own).ok()?;
        let others = all.changed?.0.wrapping_sub(Stamp::time_of_all(&[own])?.0);
        let streaks = &mut self.locks.streaks.0;
        if streaks.len() >= MAX_STREAKS {
            streaks.clear();
        }
        let began =
            streaks.remove(&dir).filter(|streak| streak.0 == others).map_or(own.changes, |streak| streak.1);
        let is_alone = own.changes.saturating_sub(began) >= ALONE;
        streaks.extend((!is_alone).then_some((dir, (others, began))));
        Some(is_alone)
    }

    /// Answers the server at `place`. Unless a change is under way, the next must ask for the lock again.
    pub fn tell_stamp(&mut self, place: usize, ticket: Ticket) {
        let state = &mut *Shut::new(self);
        let body = range::body(ticket.ino);
        let is_pinned =
            state.locks.pins.values().flatten().any(|(keys, to)| *keys == body && *to == Intent::Stamp);
        state.rings.note_question(ticket.ino);
        let is_final = !is_pinned && !state.rings.have_names_in(ticket.ino);
        if let Some(lock) = state.locks.held.get_mut(&body.start).filter(|lock| lock.mode == Mode::Joint) {
            lock.is_stamp_final |= is_final;
        }
        let known = state.items.get(&Key::stamp(ticket.ino, state.life().slot)).ok();
        let stamp = known.and_then(|value| value.map_or(Ok(Stamp::default()), |it| Stamp::decode(&it)).ok());
        state.link.lock_servers.send(place, &ToServer::Stamp { ticket, stamp, is_final });
    }
}

impl Node {
    /// [`Node::stat`], for a busy directory. Its writers keep their locks and commit nothing, as a rule.
    pub async fn stat_busy(&self, dir: Ino) -> Result<Attr> {
        let stored = |txn: &mut Txn| {
            File::load(txn, dir, Intent::Pass).map(|file| file.is_joint.then(|| file.stored_attr()))
        };
        let asking =
            |txn: &mut Txn| Ok(stored(txn)?.map(|it| (it, txn.state.link.ask_for_stamps(dir, txn.now))));
        if let Some((attr, answer)) = self.core.transact(Effect::Reads, asking).await?
            && let Ok(Reply::Stamps(stamps)) = answer.await
            // Otherwise they may be those of a later inode.
            && self.core.transact(Effect::Reads, stored).await?.as_ref() == Some(&attr)
        {
            if self.core.with(|state| state.writes_alone(dir, stamps)) == Some(true) {
                let taking = |txn: &mut Txn| Ok(File::load(txn, dir, Intent::Write)?.attr(txn));
                return self.core.transact(Effect::Reads, taking).await;
            }
            return Ok(Attr {
                nlink: attr.nlink.wrapping_add_signed(stamps.subdirs),
                mtime: stamps.changed.unwrap_or(attr.mtime),
                ctime: stamps.changed.unwrap_or(attr.ctime),
                ..attr
            });
        }
        self.stat(dir).await
    }
}
