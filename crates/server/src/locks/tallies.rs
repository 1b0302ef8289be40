//! Adds up a busy directory's stamps for a node that wants its times, with no recall and no commit.
//!
//! Whoever is granted a joint lock is a *writer*, and is asked for its stamp at each such request. As a rule it then promises to
//! make no change until it has been granted the lock again. So only those that have come by since the last request are asked.
//!
//! A tally is dropped whenever stamps may be folded into the inode or lost with their node. Its readers then recall the writers.

use std::collections::{BTreeMap, BTreeSet};

use shoal_format::item::{Stamp, Stamps};
use shoal_format::key::range;
use shoal_format::lock::Mode;
use shoal_format::wire::{Ticket, ToNode};
use shoal_format::{Ino, Key, KeyRange, Kind};
use tokio::sync::oneshot;

use super::{Disconnected, Holder, Locks, State};

#[derive(Default)]
pub struct Tallies {
    by_dir: BTreeMap<Ino, Tally>,
    /// Orders grants, requests and questions.
    clock: u64,
}

#[derive(Default)]
struct Tally {
    began: u64,
    stamps: BTreeMap<Key, Stamp>,
    /// Where commits may have later stamps than those, by when we heard so.
    unread: BTreeMap<u64, KeyRange>,
    writers: BTreeMap<Holder, Writer>,
    readers: BTreeMap<u64, oneshot::Sender<u64>>,
}

#[derive(Default)]
struct Writer {
    /// We have all that it did before this time.
    heard: u64,
    granted: u64,
    is_asked: bool,
}

impl Tallies {
    fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    pub fn note_grant(&mut self, to: Holder, keys: &KeyRange, mode: Mode) {
        let now = self.tick();
        if mode == Mode::Exclusive {
            let has_body = |dir: &Ino, _: &mut Tally| range::overlap(keys, &range::body(*dir));
            self.by_dir.extract_if(keys.start.ino..=keys.end.ino, has_body).for_each(drop);
        } else if let Some(tally) = self.by_dir.get_mut(&keys.start.ino).filter(|_| mode == Mode::Joint) {
            tally.writers.entry(to).or_insert(Writer { heard: now, ..Writer::default() }).granted = now;
        }
    }

    /// Keeps those that are `wanted`.
    pub fn retain(&mut self, wanted: impl Fn(Ino) -> bool) {
        self.by_dir.retain(|dir, _| wanted(*dir));
    }

    pub fn awaited(&self) -> BTreeSet<Holder> {
        let writers = self.by_dir.values().flat_map(|tally| &tally.writers);
        writers.filter(|(_, writer)| writer.is_asked).map(|(holder, _)| *holder).collect()
    }
}

impl Tally {
    fn take_in(&mut self, key: Key, stamp: Stamp) {
        let known = self.stamps.entry(key).or_insert(stamp);
        if known.changes < stamp.changes {
            *known = stamp;
        }
    }
}

impl State {
    /// Wakes the readers that every writer has answered, and asks the writers that the rest need.
    fn advance_tally(&mut self, dir: Ino) {
        let ticket = Ticket { ino: dir, number: self.tallies.tick() };
        let Some(tally) = self.tallies.by_dir.get_mut(&dir) else { return };
        let heard = tally.writers.values().map(|writer| writer.heard).min().unwrap_or(u64::MAX);
        tally.readers.extract_if(..heard, |_, _| true).for_each(|(_, reader)| _ = reader.send(tally.began));
        let Some((&latest, _)) = tally.readers.last_key_value() else { return };
        let behind = tally.writers.iter_mut().filter(|(_, writer)| writer.heard < latest && !writer.is_asked);
        let asked = Vec::from_iter(behind.map(|(holder, writer)| {
            writer.is_asked = true;
            *holder
        }));
        asked.into_iter().for_each(|holder| self.send(holder, ToNode::StampWanted(ticket)));
    }
}

impl Locks {
    /// The result gives the time at which the tally began, once every writer has answered.
    pub(super) fn ask_writers(
        &self,
        reader: Holder,
        dir: Ino,
    ) -> Result<oneshot::Receiver<u64>, Disconnected> {
        let (wake, woken) = oneshot::channel();
        self.with_holder(reader, |state| {
            let State { table, tallies, connections, .. } = state;
            if table.is_recovering() || !table.has_jointly(reader, dir) {
                return;
            }
            let now = tallies.tick();
            let tally = tallies.by_dir.entry(dir).or_insert_with(|| {
                let writers = table.joint_holders(dir).into_iter().filter(|it| connections.contains_key(it));
                Tally {
                    began: now,
                    unread: [(now, range::kind(dir, Kind::Stamp))].into(),
                    writers: writers.map(|holder| (holder, Writer::default())).collect(),
                    ..Tally::default()
                }
            });
            tally.readers.insert(now, wake);
            state.advance_tally(dir);
        })?;
        Ok(woken)
    }

    pub(super) fn take_stamp(
        &self,
        holder: Holder,
        Ticket { ino: dir, number: asked }: Ticket,
        stamp: Option<Stamp>,
        is_final: bool,
    ) -> Result<(), Disconnected> {
        self.with(|state| {
            let (key, now) = (Key::stamp(dir, state.connection(holder)?.slot), state.tallies.tick());
            let tally =
                state.tallies.by_dir.get_mut(&dir).filter(|tally| (tally.began..now).contains(&asked));
            if let Some(tally) = tally
                && let Some(writer) = tally.writers.get_mut(&holder)
            {
                (writer.heard, writer.is_asked) = (asked, false);
                // A grant that followed the question has ended its promise.
                if is_final && writer.granted < asked {
                    tally.writers.remove(&holder);
                }
                match stamp {
                    Some(stamp) if stamp.changes == 0 => {}
                    Some(stamp) => tally.take_in(key, stamp),
                    None => _ = tally.unread.insert(now, key.only()),
                }
                state.advance_tally(dir);
            }
            Ok(())
        })
    }

    /// `None` if the tally has been dropped, or the commits can't be read.
    pub(super) async fn add_stamps(&self, dir: Ino, answered: oneshot::Receiver<u64>) -> Option<Stamps> {
        let began = answered.await.ok()?;
        for (time, mut keys) in self.with_tally(dir, began, |tally| tally.unread.clone())? {
            while !keys.is_empty() {
                let found =
                    self.read(keys.clone(), Mode::Shared).await.filter(|it| it.keys.end > keys.start)?;
                for (key, value) in found.items {
                    let stamp = Stamp::decode(&value).ok()?;
                    self.with_tally(dir, began, |tally| tally.take_in(key, stamp))?;
                }
                keys.start = found.keys.end;
            }
            self.with_tally(dir, began, |tally| tally.unread.remove(&time))?;
        }
        self.with_tally(dir, began, |tally| Stamps::of(&Vec::from_iter(tally.stamps.values().copied())))
    }

    fn with_tally<T>(&self, dir: Ino, began: u64, work: impl FnOnce(&mut Tally) -> T) -> Option<T> {
        self.lock().tallies.by_dir.get_mut(&dir).filter(|tally| tally.began == began).map(work)
    }
}
