//! Keeps paths out of a directory's parents, on every node, from before it is moved or removed until all kernels have followed.
//!
//! A kernel that asks about the old name in between drops the directory, with the mounts beneath it. And a program that finds the
//! change made could tell another, whose `getcwd` has yet to hear of it. Nothing else rests on a *cordon*, so a slow node isn't waited for.

use std::sync::Weak;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, join};
use parking_lot::Mutex;
use shoal_env::Lane;
use shoal_format::Ino;
use shoal_format::wire::{Call, Notice, Ticket};

use crate::state::{Core, State};
use crate::txn::{Step, Txn};
use crate::{Error, Result};

/// Well within the time for which a cordon stands, so that the other nodes' are still there for the change.
const PATIENCE: Duration = Duration::from_millis(400);

/// The directories that a change has moved or removed. Keep it until other kernels have followed them.
pub struct Displaced {
    pub dirs: Vec<Ino>,
    _cordon: Option<Cordon>,
}

struct Cordon(Weak<Core>, u64);

impl Drop for Cordon {
    fn drop(&mut self) {
        self.0.upgrade().inspect(|core| {
            core.with(|state| {
                state.end_cordon(self.1);
                state.tell_of_cordon(Notice::EndOfCordon(self.1));
            })
        });
    }
}

/// For a change of names, which learns only in its transaction whether it needs a cordon.
#[derive(Default)]
pub struct Cordoning {
    needed_for: Mutex<Option<Ino>>,
    cordon: Option<Cordon>,
}

impl Cordoning {
    /// Comes last in the transaction. If it fails that, [`Self::put_up`] says so.
    pub fn check(&self, txn: &Txn, dirs: Vec<Ino>) -> Step<Vec<Ino>> {
        let mut needed_for = self.needed_for.lock();
        *needed_for =
            dirs.iter().copied().find(|dir| self.cordon.is_none() && txn.state.may_be_known_elsewhere(*dir));
        if needed_for.is_some() { Err(Error::Retry.into()) } else { Ok(dirs) }
    }

    /// True if the transaction needed one, and must run again.
    pub async fn put_up(&mut self, core: &Core, places: &[(Ino, &[u8])]) -> bool {
        let Some(dir) = self.needed_for.get_mut().take() else { return false };
        let (id, places) =
            (core.env.random(), Vec::from_iter(places.iter().map(|(dir, name)| (*dir, name.to_vec()))));
        let (ours, theirs) = core.with(|state| {
            self.cordon = Some(Cordon(state.core.clone(), id));
            (
                state.begin_cordon(id, dir, places.clone()),
                state.tell_of_cordon(Notice::Cordon { id, dir, places }),
            )
        });
        let all = join(OptionFuture::from(ours), OptionFuture::from(theirs));
        let _ = Box::pin(core.env.timeout(PATIENCE, all)).await;
        true
    }

    pub fn finish(self, changed: Result<Vec<Ino>>) -> Result<Displaced> {
        changed.map(|dirs| Displaced { dirs, _cordon: self.cordon })
    }
}

impl State {
    fn tell_of_cordon(&mut self, notice: Notice) -> Option<crate::session::link::Answer> {
        (self.link.protocol() >= Some(17))
            .then(|| self.link.call(Call::Announce(Ino::VOLUME, notice), self.env.now()))
    }

    fn begin_cordon(&self, id: u64, dir: Ino, places: Vec<(Ino, Vec<u8>)>) -> Option<BoxFuture<'static, ()>> {
        Some(self.promises.cache()?.begin_cordon(id, dir, places))
    }

    pub(crate) fn end_cordon(&self, id: u64) {
        self.promises.cache().inspect(|cache| cache.end_cordon(id));
    }

    pub(crate) fn heed_cordon(&mut self, ticket: Ticket, id: u64, dir: Ino, places: Vec<(Ino, Vec<u8>)>) {
        let Some(clearing) = self.begin_cordon(id, dir, places) else { return self.note(ticket, false) };
        let core = self.core.clone();
        self.env.detach(Lane::Prompt, async move {
            clearing.await;
            core.upgrade().inspect(|core| core.with(|state| state.note(ticket, true)));
        });
    }
}
