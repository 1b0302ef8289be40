//! A file can't be open for writing while it runs as a program. Each kernel sees to that on its own node.
//!
//! Whoever begins the one first notes that here, and then asks the nodes that have the file open whether they are doing
//! the other. So of two that begin together, at least one is refused. For a node without a lease, its warden's word counts,
//! or else the last list of programs that it gave the leader. Nothing speaks for its writers, so those ask again once it is back:
//! a write is refused while the program runs, and a page that could be stored to isn't given until it has ended.
//!
//! A writer needn't ask about a file that has never had an execute bit. A change that comes by no handle, as the library's
//! do, counts as a writer while it lasts, and the next needn't ask again unless somebody has wanted to run the file since.
//! A program that has the file open through its ring counts too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use shoal_env::{Lane, Outbox};
use shoal_format::flags::Protection;
use shoal_format::wire::{Call, Notice, Reply, Ticket, ToServer, Use};
use shoal_format::{Ino, Key, KeyRange};

use crate::kernel_cache::Side;
use crate::ops::File;
use crate::state::{Core, State};
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

/// Forgetting that a file is idle costs one round trip.
const MAX_IDLE: usize = 4096;
/// A writer that asks again was there first, and must outlast callers that are only trying to run the file.
const SECOND_TRIES: u32 = 24;
const BETWEEN_TRIES: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Programs {
    /// How many have each use of each file.
    users: Counts,
    /// How many are still asking for it.
    askers: Counts,
    /// Found not to be running. We have kept their `Open` keys and our lease since, so whoever would run one has had to tell us.
    idle: BTreeSet<Ino>,
    /// They had writers here while we had no lease, and so may have been started elsewhere.
    doubted: BTreeSet<Ino>,
    /// How often we may have missed notices.
    gaps: u64,
    /// What the leader takes to be running here. `None` if we can't be sure.
    told: Option<Vec<Ino>>,
    has_run_any: bool,
    /// It is known to have that feature.
    pub volume_has_flags: bool,
}

impl Programs {
    /// We no longer hold `keys` at all.
    pub fn let_go(&mut self, keys: &KeyRange) {
        self.idle
            .extract_if(keys.start.ino..=keys.end.ino.max(keys.start.ino), |ino| {
                keys.contains(&Key::open(*ino))
            })
            .for_each(drop);
    }

    /// Those that are about to start count too.
    pub fn running(&self) -> impl Iterator<Item = Ino> {
        self.uses().filter(|(_, how)| *how == Use::Running).map(|(ino, _)| ino)
    }

    fn uses(&self) -> impl Iterator<Item = (Ino, Use)> {
        self.users.0.keys().chain(self.askers.0.keys()).copied()
    }

    /// Nobody has waited for our answers.
    pub fn note_lapse(&mut self) {
        self.doubted = self.uses().filter(|(_, how)| *how != Use::Running).map(|(ino, _)| ino).collect();
        self.note_gap();
    }

    fn tell(&mut self, outbox: &Outbox) {
        let running = Vec::from_iter(self.running());
        if self.has_run_any && outbox.protocol() >= 17 && self.told.as_ref() != Some(&running) {
            outbox.send(&ToServer::Running(self.told.insert(running).clone()));
        }
    }

    /// For a new connection, before any call is sent again. The last may have lost a list.
    pub fn tell_again(&mut self, outbox: &Outbox) {
        self.told = None;
        self.tell(outbox);
    }

    pub fn note_gap(&mut self) {
        self.idle.clear();
        self.gaps += 1;
        self.told = None;
    }
}

#[derive(Default)]
struct Counts(BTreeMap<(Ino, Use), u32>);

impl Counts {
    fn add(&mut self, what: (Ino, Use)) {
        *self.0.entry(what).or_default() += 1;
    }

    fn remove(&mut self, what: (Ino, Use)) {
        match self.0.get_mut(&what) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.0.remove(&what)),
        }
    }

    fn has(&self, what: (Ino, Use)) -> bool {
        self.0.contains_key(&what) || what.1 == Use::Writing && self.0.contains_key(&(what.0, Use::Mapping))
    }
}

/// Keeps a file open, and others from the other use.
pub struct Using {
    core: Arc<Core>,
    what: (Ino, Use),
    is_granted: bool,
}

impl Drop for Using {
    fn drop(&mut self) {
        self.core.with(|state| {
            let Programs { users, askers, .. } = &mut state.programs;
            if self.is_granted { users } else { askers }.remove(self.what);
            state.close(self.what.0);
        });
    }
}

impl State {
    /// Before a program starts, and with each heartbeat.
    pub fn tell_of_programs(&mut self) {
        self.link.outbox().inspect(|outbox| self.programs.tell(outbox));
    }

    fn is_in_the_way(&mut self, ino: Ino, wanted: Use) -> bool {
        if wanted == Use::Running {
            self.programs.idle.remove(&ino);
        }
        let other = match wanted {
            Use::Running => (ino, Use::Writing),
            Use::Writing | Use::Mapping => (ino, Use::Running),
            Use::Protecting => (ino, Use::Mapping),
        };
        self.programs.users.has(other)
            || self.programs.askers.has(other)
            || matches!(wanted, Use::Running | Use::Protecting) && self.is_written_through_ring(ino)
    }

    pub(crate) fn answer_use(&mut self, ticket: Ticket, wanted: Use) {
        if !self.is_in_the_way(ticket.ino, wanted) {
            return self.note(ticket, false);
        }
        // The kernel tells us of a close only afterwards.
        let (core, catching_up) = (self.core.clone(), self.file_locks.catch_up_with(ticket.ino));
        self.env.detach(Lane::Prompt, async move {
            OptionFuture::from(catching_up).await;
            let answer = |state: &mut State| {
                let is_in_the_way = state.is_in_the_way(ticket.ino, wanted);
                state.note(ticket, is_in_the_way)
            };
            core.upgrade().inspect(|core| core.with(answer));
        });
    }
}

impl File {
    /// Comes before its contents change, or can be stored to. If this fails, the change is made again as a writer's, or refused.
    pub(crate) fn check_not_running(&self, txn: &Txn) -> Step<()> {
        let Programs { users, idle, doubted, .. } = &txn.state.programs;
        let has_writer = || users.has((self.ino, Use::Writing)) && !doubted.contains(&self.ino);
        let is_unsure = self.was_executable && !has_writer() && !idle.contains(&self.ino);
        if is_unsure { Err(Error::TextBusy.into()) } else { Ok(()) }
    }
}

impl Node {
    /// One of the handles that `ino` is open with has this use. Unless the file is new, [`Node::begin_use`] has allowed that.
    pub fn add_use(&self, ino: Ino, how: Use) {
        self.core.with(|state| state.programs.users.add((ino, how)));
    }

    /// Comes before that handle's [`Node::close`].
    pub fn remove_use(&self, ino: Ino, how: Use) {
        self.core.with(|state| state.programs.users.remove((ino, how)));
    }

    /// Fails if another node, or a ring, has the other use.
    pub async fn begin_use(&self, ino: Ino, wanted: Use) -> Result<Using> {
        self.begin_use_for(None, ino, wanted).await
    }

    /// For a change that [`File::check_not_running`] has refused.
    pub(crate) async fn begin_writing(&self, pages_of: Option<Ino>, ino: Ino) -> Result<Using> {
        for _ in 0..SECOND_TRIES {
            match self.begin_use_for(pages_of, ino, Use::Writing).await {
                Err(Error::TextBusy) if self.core.with(|it| it.programs.users.has((ino, Use::Writing))) => {
                    self.core.env.sleep(BETWEEN_TRIES).await
                }
                outcome => return outcome,
            }
        }
        Err(Error::TextBusy)
    }

    /// For a fault that [`File::check_not_running`] has refused. Returns once it may be tried again: the program has ended, or
    /// the file's pages could no longer be stored to.
    pub async fn outwait_program(&self, ino: Ino) -> Result<()> {
        let mut pause = BETWEEN_TRIES;
        while self.core.with(|state| state.promises.needs_exclusive(ino, Side::Twin)) {
            match self.begin_use_for(Some(ino), ino, Use::Writing).await {
                Err(Error::TextBusy) => {}
                outcome => return outcome.map(drop),
            }
            self.core.env.sleep(pause).await;
            pause = self.core.settings.heartbeat.min(2 * pause);
        }
        Ok(())
    }

    /// As [`Node::begin_use`], with `pages_of` as for [`Core::transact_for`].
    async fn begin_use_for(&self, pages_of: Option<Ino>, ino: Ino, wanted: Use) -> Result<Using> {
        if wanted != Use::Running {
            self.core.check_writable().await?;
        }
        let what = (ino, wanted);
        let note = match wanted {
            Use::Running => |state: &mut State, ino| state.programs.askers.add((ino, Use::Running)),
            Use::Writing => |state: &mut State, ino| state.programs.askers.add((ino, Use::Writing)),
            Use::Mapping => |state: &mut State, ino| state.programs.askers.add((ino, Use::Mapping)),
            Use::Protecting => return Err(Error::Invalid("that use doesn't last")),
        };
        let opening = self.core.transact_for(pages_of, Effect::Reads, |txn| {
            let file = File::load_to_open(txn, ino)?;
            if wanted != Use::Running {
                file.check_mutable()?;
            }
            txn.open(ino)?;
            txn.afterwards(note, ino);
            Ok((file.was_executable || wanted == Use::Running, txn.state.programs.gaps, file.protection()))
        });
        let (is_program, gaps, protection) = opening.await?;
        let mut using = Using { core: self.core.clone(), what, is_granted: false };
        if wanted == Use::Mapping && protection != Protection::None {
            // Its question may have passed us already.
            let is_pending = |it| matches!(it, Protection::Pending(_));
            let calling_off = self.change_protection(ino, Effect::Deletes, is_pending, Protection::None);
            if Box::pin(calling_off).await? == Protection::Immutable {
                return Err(Error::NotPermitted);
            }
        }
        if is_program && self.is_used_otherwise(ino, wanted).await? {
            return Err(Error::TextBusy);
        }
        self.core.with(|State { programs, .. }| {
            programs.askers.remove(what);
            programs.users.add(what);
            if wanted == Use::Running {
                programs.idle.remove(&ino);
            } else if is_program && programs.gaps == gaps {
                programs.doubted.remove(&ino);
                if programs.idle.insert(ino) && programs.idle.len() > MAX_IDLE {
                    programs.idle.clear();
                }
            }
        });
        using.is_granted = true;
        Ok(using)
    }

    /// Whether any node, this one included, has it open in a way that allows stores.
    pub(crate) async fn may_be_mapped(&self, ino: Ino) -> Result<bool> {
        let is_here = || self.core.with(|state| state.is_in_the_way(ino, Use::Protecting));
        if is_here() {
            OptionFuture::from(self.core.with(|state| state.file_locks.catch_up_with(ino))).await;
        }
        Ok(is_here() || self.is_used_otherwise(ino, Use::Protecting).await?)
    }

    async fn is_used_otherwise(&self, ino: Ino, wanted: Use) -> Result<bool> {
        let known = self.core.with(|state| {
            let is_only_here = state.locks.is_exclusive(&Key::open(ino)) && state.has_lease(state.env.now());
            let is_written = wanted == Use::Running && state.is_written_through_ring(ino);
            if wanted == Use::Running {
                state.programs.has_run_any = true;
                state.tell_of_programs();
            }
            // Only an answer shows that the leader has that list.
            (is_written || is_only_here && wanted != Use::Running).then_some(is_written)
        });
        match known {
            Some(is_used) => Ok(is_used),
            None => {
                Ok(matches!(self.core.call(Call::Announce(ino, Notice::Wanted(wanted))).await?, Reply::Done))
            }
        }
    }
}
