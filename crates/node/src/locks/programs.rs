//! A file can't be open for writing while it runs as a program. Each kernel sees to that on its own node.
//!
//! Whoever begins the one first notes that here, and then asks the nodes that have the file open whether they are doing
//! the other. So of two that begin together, at least one is refused. A node without a lease isn't heard.

use std::collections::BTreeMap;

use futures::future::OptionFuture;
use shoal_env::Lane;
use shoal_format::wire::{Call, Notice, Reply, Ticket, Use};
use shoal_format::{Ino, Key};

use crate::state::State;
use crate::{Error, Node, Result};

/// How many handles have each use of each file.
#[derive(Default)]
pub struct Programs(BTreeMap<(Ino, Use), u32>);

impl State {
    fn is_in_the_way(&self, ino: Ino, wanted: Use) -> bool {
        self.programs.0.contains_key(&(ino, if wanted == Use::Running { Use::Writing } else { Use::Running }))
    }

    pub(super) fn answer_use(&mut self, ticket: Ticket, wanted: Use) {
        if !self.is_in_the_way(ticket.ino, wanted) {
            return self.note(ticket, false);
        }
        // The kernel tells us of a close only afterwards.
        let (core, catching_up) = (self.core.clone(), self.file_locks.catch_up_with(ticket.ino));
        self.env.detach(Lane::Prompt, async move {
            OptionFuture::from(catching_up).await;
            let answer = |state: &mut State| state.note(ticket, state.is_in_the_way(ticket.ino, wanted));
            core.upgrade().inspect(|core| core.with(answer));
        });
    }
}

impl Node {
    /// One of the handles that `ino` is open with has this use.
    pub fn add_use(&self, ino: Ino, how: Use) {
        self.core.with(|state| *state.programs.0.entry((ino, how)).or_default() += 1);
    }

    /// Comes before that handle's [`Node::close`].
    pub fn remove_use(&self, ino: Ino, how: Use) {
        self.core.with(|state| match state.programs.0.get_mut(&(ino, how)) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(state.programs.0.remove(&(ino, how))),
        });
    }

    /// Fails if another node has the other use.
    pub async fn check_use(&self, ino: Ino, wanted: Use) -> Result<()> {
        if self
            .core
            .with(|state| state.locks.is_exclusive(&Key::open(ino)) && state.has_lease(state.env.now()))
        {
            return Ok(());
        }
        match self.core.call(Call::Announce(ino, Notice::Wanted(wanted))).await? {
            Reply::Done => Err(Error::TextBusy),
            _ => Ok(()),
        }
    }
}
