//! Keeps paths out of a directory while our own kernel renames one of its subdirectories, so that there is no dropper (`coherence/dentries/dropping_threads`).
//!
//! Before the kernel asks about a name, it asks for the parent's permissions. So those answers wait at the parent's *gate*,
//! from before the rename is made until its caller has run. Whoever had passed already has its lookup answered first.
//!
//! A waiter may hold a lock that the rename needs, and a rename may wait for a paused node. So no gate stays closed for long.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Env, Instant, Signal};
use shoal_format::Ino;

use crate::{caller, reentry};

pub const LONGEST: Duration = Duration::from_secs(1);
/// As a renamer: our own lookups, which follow another node's rename (`coherence/dentries/submounts.rs`).
pub const OURSELVES: u32 = u32::MAX;

#[derive(Default)]
pub struct Gates {
    tables: Mutex<Tables>,
    changed: Signal,
    /// Each who waits until a way is clear holds a clone.
    clearers: Arc<()>,
}

#[derive(Default)]
struct Tables {
    closed: BTreeMap<Ino, Gate>,
    /// By directory and serial: lookups, each with its name's hash, and answers that have passed the gate and are being sent.
    inside: BTreeMap<(Ino, u64), Option<u64>>,
    last_serial: u64,
}

#[derive(Clone, Copy)]
struct Gate {
    serial: u64,
    renamer: u32,
    until: Instant,
}

pub fn hash(name: &[u8]) -> u64 {
    std::hash::BuildHasher::hash_one(&foldhash::fast::FixedState::default(), name)
}

/// To be dropped once the answer has been sent.
pub struct Inside<'a>(&'a Gates, (Ino, u64));

impl Drop for Inside<'_> {
    fn drop(&mut self) {
        let is_awaited = {
            let tables = &mut *self.0.tables.lock();
            tables.inside.remove(&self.1);
            Arc::strong_count(&self.0.clearers) > 1
        };
        if is_awaited {
            self.0.changed.raise();
        }
    }
}

/// To be dropped once the rename has been answered.
pub struct Closed {
    gates: Arc<Gates>,
    env: Env,
    dir: Ino,
    gate: Gate,
}

impl Drop for Closed {
    fn drop(&mut self) {
        let (gates, env, dir, gate) = (self.gates.clone(), self.env.clone(), self.dir, self.gate);
        self.env.detach(shoal_env::Lane::Prompt, async move {
            let (ours, clock) = (gates.clone(), env.clone());
            let is_awaited = move || clock.now() < gate.until && ours.is_closed(dir, gate);
            env.blocking(move || caller::wait_until_it_has_run(gate.renamer, is_awaited)).await;
            gates.open(dir, gate);
        });
    }
}

impl Gates {
    fn enter(&self, tables: &mut Tables, dir: Ino, name: Option<u64>) -> Inside<'_> {
        tables.last_serial += 1;
        tables.inside.insert((dir, tables.last_serial), name);
        Inside(self, (dir, tables.last_serial))
    }

    pub fn begin_lookup(&self, dir: Ino, name: &[u8]) -> Inside<'_> {
        self.enter(&mut self.tables.lock(), dir, Some(hash(name)))
    }

    /// For an answer with the permissions of `dir`. `None` if it has had to wait, and so must be read again.
    pub async fn pass(&self, env: &Env, dir: Ino, thread: u32) -> Option<Inside<'_>> {
        let gate = {
            let tables = &mut *self.tables.lock();
            match tables.closed.get(&dir).copied() {
                Some(gate)
                    if env.now() < gate.until
                        && !(gate.renamer == OURSELVES && reentry::is_calling(thread)) =>
                {
                    gate
                }
                _ => return Some(self.enter(tables, dir, None)),
            }
        };
        if thread == gate.renamer {
            self.open(dir, gate);
        } else {
            let opening = self.changed.when(|| !self.is_closed(dir, gate));
            let _ = Box::pin(env.timeout(gate.until - env.now().min(gate.until), opening)).await;
        }
        None
    }

    /// `renamer` has the directory's lock in the kernel, so any earlier one has run.
    pub fn close(self: &Arc<Self>, env: &Env, dir: Ino, renamer: u32) -> Closed {
        let gate = {
            let tables = &mut *self.tables.lock();
            tables.last_serial += 1;
            let gate = Gate { serial: tables.last_serial, renamer, until: env.now() + LONGEST };
            tables.closed.insert(dir, gate);
            gate
        };
        Closed { gates: self.clone(), env: env.clone(), dir, gate }
    }

    fn is_closed(&self, dir: Ino, gate: Gate) -> bool {
        self.tables.lock().closed.get(&dir).is_some_and(|it| it.serial == gate.serial)
    }

    fn open(&self, dir: Ino, gate: Gate) {
        self.tables.lock().closed.retain(|at, it| (*at, it.serial) != (dir, gate.serial));
        self.changed.raise();
    }

    /// Returns once nobody is being let into `dir`, or is waiting for a lookup of `name` there. Others must be kept out.
    pub async fn wait_until_clear(&self, dir: Ino, name: &[u8]) {
        let _clearer = self.clearers.clone();
        let is_in_the_way =
            |(_, other): (&(Ino, u64), &Option<u64>)| other.is_none_or(|other| other == hash(name));
        self.changed
            .when(|| !self.tables.lock().inside.range((dir, 0)..=(dir, u64::MAX)).any(is_in_the_way))
            .await
    }
}
