//! Adds up a busy directory's stamps for a node that wants its times, with no recall and no commit.
//!
//! Whoever is granted a joint lock is a *writer*, and is asked for its stamp at each such request. As a rule it then makes that
//! *final*, as a reader does unasked: from then on it either asks for the lock again before a change, or tells us of the change
//! before that returns. Mounts do the latter, so among them a reader waits for nobody.
//!
//! A tally is dropped whenever stamps may be folded into the inode or lost with their node. Its readers then recall the writers.

use std::collections::{BTreeMap, BTreeSet};

use shoal_env::{Instant, Mark};
use shoal_format::item::{OwnStamp, Stamp, Watch};
use shoal_format::key::range;
use shoal_format::lock::Mode;
use shoal_format::wire::{Reply, Ticket, ToNode};
use shoal_format::{Ino, Key, KeyRange, Kind};
use tokio::sync::oneshot;

use super::watches::Watches;
use super::{Disconnected, Holder, Locks, Request, State};

#[derive(Default)]
pub struct Tallies {
    /// A node keeps asking, which counts as a request that waits.
    pub awaits_recovery: bool,
    by_dir: BTreeMap<Ino, Tally>,
    /// Orders grants, requests and questions.
    clock: u64,
    /// They outlast a tally that is dropped.
    pub watches: Watches,
}

#[derive(Default)]
struct Tally {
    began: u64,
    stamps: BTreeMap<Key, Stamp>,
    /// Those as one.
    sum: Stamp,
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
    /// That grant's.
    serial: u64,
    is_asked: bool,
}

impl Writer {
    /// What an only watcher says unasked may cross the news of its watch, and so ends nothing.
    fn only_watcher(now: u64, is_asked: bool) -> Self {
        Self { heard: now, granted: now, serial: u64::MAX, is_asked }
    }
}

impl Tallies {
    pub fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    pub fn note_grant(&mut self, to: Holder, serial: u64, keys: &KeyRange, mode: Mode) {
        let now = self.tick();
        if mode == Mode::Exclusive {
            let has_body = |dir: &Ino, _: &mut Tally| range::overlap(keys, &range::body(*dir));
            self.by_dir.extract_if(keys.start.ino..=keys.end.ino, has_body).for_each(drop);
        } else if mode == Mode::Joint
            && let Some(tally) = self.by_dir.get_mut(&keys.start.ino)
            && !self.watches.forbid(to, keys.start.ino)
        {
            let writer = tally.writers.entry(to).or_insert(Writer { heard: now, ..Writer::default() });
            (writer.granted, writer.serial) = (now, serial);
        }
    }

    /// Keeps those that are `wanted`.
    pub fn retain(&mut self, wanted: impl Fn(Ino) -> bool) {
        self.by_dir.retain(|dir, _| wanted(*dir));
    }

    /// For one that has no lease, and will answer no question.
    pub fn give_up_on(&mut self, holder: Holder) {
        self.watches.forget(&[holder]);
        self.by_dir.retain(|_, tally| tally.writers.get(&holder).is_none_or(|writer| !writer.is_asked));
    }

    pub fn awaited(&self) -> BTreeSet<Holder> {
        let writers =
            self.by_dir.values().filter(|tally| !tally.readers.is_empty()).flat_map(|tally| &tally.writers);
        writers
            .filter(|(_, writer)| writer.is_asked)
            .map(|(holder, _)| *holder)
            .chain(self.watches.awaited())
            .collect()
    }
}

impl Tally {
    /// Whether `sum` lacks no change that has returned.
    fn is_whole(&self) -> bool {
        self.writers.is_empty() && self.unread.is_empty()
    }

    /// For the node whose stamp is at `key`.
    fn watch(&self, key: &Key, is_alone: bool) -> Watch {
        Watch {
            dir: key.ino,
            sum: self.sum,
            own: self.stamps.get(key).copied().unwrap_or_default(),
            is_alone,
        }
    }

    fn take_in(&mut self, key: Key, stamp: Stamp) {
        let known = self.stamps.entry(key).or_default();
        if known.changes < stamp.changes {
            self.sum = self.sum.replace(std::mem::replace(known, stamp), stamp);
        }
    }

    /// `None` stands for the stamp that is committed.
    fn hear(&mut self, key: &Key, stamp: Option<Stamp>, now: u64) {
        match stamp {
            Some(stamp) => self.take_in(key.clone(), stamp),
            None => _ = self.unread.insert(now, key.only()),
        }
    }
}

impl State {
    /// `None` if it gets none.
    fn give_brief_watch(&mut self, holder: Holder, dir: Ino, time: Instant) -> Option<()> {
        let key = Key::stamp(dir, self.connection(holder).ok()?.slot);
        let (now, ticket) = (self.tallies.tick(), Ticket { ino: dir, number: self.tallies.tick() });
        let holds = !self.table.is_recovering() && self.table.has_jointly(holder, dir);
        let tally = self.tallies.by_dir.get_mut(&dir).filter(|tally| holds && tally.is_whole())?;
        self.tallies.watches.begin_briefly(holder, ticket, time).then_some(())?;
        tally.writers.insert(holder, Writer::only_watcher(now, true));
        let watch = tally.watch(&key, true);
        self.send(holder, ToNode::BriefWatch(watch, ticket.number));
        Some(())
    }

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
    pub(super) fn take_tally(
        &self,
        holder: Holder,
        dir: Ino,
        own: OwnStamp,
    ) -> Result<Request, Disconnected> {
        self.env.mark(Mark::Tally);
        let answer = |reply| Ok(Request::Answer(Box::new(reply)));
        self.with(|state| {
            let key = Key::stamp(dir, state.connection(holder)?.slot);
            if own.is_change
                && let Some(stopped) = state.stop_watchers(holder, dir)
            {
                return Ok(Request::AfterWatchers(stopped, Some(Box::new((dir, own)))));
            }
            let State { table, tallies, connections, .. } = state;
            // Until all have come over, a former server may be answering readers.
            if table.is_recovering() {
                tallies.awaits_recovery = true;
                return answer(if own.is_change { Reply::Busy } else { Reply::Done });
            } else if !table.has_jointly(holder, dir)
                // A stand-in's node may have a stamp here.
                || !own.is_change && !table.is_settled(&Key::inode(dir).only())
            {
                return answer(Reply::Busy);
            }
            let now = tallies.tick();
            if own.is_change && !tallies.by_dir.contains_key(&dir) {
                return answer(Reply::Done);
            }
            let tally = tallies.by_dir.entry(dir).or_insert_with(|| {
                let writers = table.joint_holders(dir).into_iter().filter(|it| connections.contains_key(it));
                let writer =
                    |holder| (holder, Writer { serial: table.last_serial(holder), ..Writer::default() });
                Tally {
                    began: now,
                    unread: [(0, range::kind(dir, Kind::Stamp))].into(),
                    writers: writers.map(writer).collect(),
                    ..Tally::default()
                }
            });
            // A grant that it hadn't got has ended its promise.
            if own.is_final && tally.writers.get(&holder).is_some_and(|writer| writer.serial <= own.seen) {
                tally.writers.remove(&holder);
                tally.hear(&key, own.stamp, now);
            } else if own.is_change {
                tally.hear(&key, own.stamp, now);
            }
            let is_whole = tally.is_whole();
            let request = if own.is_change {
                answer(Reply::Done)
            } else if is_whole {
                answer(Reply::Stamps(tally.sum))
            } else {
                let (wake, woken) = oneshot::channel();
                tally.readers.insert(now, wake);
                Ok(Request::Tally(dir, woken, own.wants_brief_watch))
            };
            if is_whole && own.wants_watch && tallies.watches.begin(holder, dir, self.env.now()) {
                self.env.mark(Mark::DirectoryWatched);
                // Any other watchers have just stopped.
                tally.writers.extend(own.is_change.then_some((holder, Writer::only_watcher(now, false))));
                let watch = tally.watch(&key, own.is_change);
                state.send(holder, ToNode::Watch(watch));
            } else if own.wants_brief_watch {
                self.offer_brief_watch(state, holder, dir);
            }
            state.advance_tally(dir);
            request
        })
    }

    pub(super) fn offer_brief_watch(&self, state: &mut State, holder: Holder, dir: Ino) {
        if state.give_brief_watch(holder, dir, self.env.now()).is_some() {
            self.env.mark(Mark::DirectoryWatchedBriefly);
        }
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
            let readers = state.tallies.by_dir.get(&dir).map_or(0, |tally| tally.readers.len());
            let ticket = Ticket { ino: dir, number: asked };
            state.tallies.watches.note_answer(holder, ticket, readers, self.env.now());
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
                tally.hear(&key, stamp, now);
                state.advance_tally(dir);
            }
            Ok(())
        })
    }

    /// `None` if the tally has been dropped, or the commits can't be read.
    pub(super) async fn add_stamps(&self, dir: Ino, answered: oneshot::Receiver<u64>) -> Option<Stamp> {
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
        self.with_tally(dir, began, |tally| tally.sum)
    }

    fn with_tally<T>(&self, dir: Ino, began: u64, work: impl FnOnce(&mut Tally) -> T) -> Option<T> {
        self.lock().tallies.by_dir.get_mut(&dir).filter(|tally| tally.began == began).map(work)
    }
}
