//! Keeps true what the kernel never lets run out: who owns a file, and how long an open one is (`sizes`).
//! Revoking erases neither, so the kernel must be made to look again. `server/members/notices.rs` tells us when.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::pin::pin;
use std::sync::Weak;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, select};
use shoal_env::Lane;
use shoal_format::Ino;
use shoal_format::inode::Inode;
use shoal_format::lock::Intent;
use shoal_format::wire::{Neighbours, Notice, Ticket, ToServer};

use crate::fs::File;
use crate::state::{Core, State};
use crate::txn::Effect;

/// How long a look may take before we check whether it is waiting for pages.
const FIRST_CHECK: Duration = Duration::from_millis(2);

/// For each file that the kernel is looking at, the notices that came too late for that look, and share the next.
#[derive(Default)]
pub struct Notices(BTreeMap<Ino, Vec<Ticket>>);

/// For a kernel that can't be made to look, or disregards what it sees, as during a call that may resize the file.
/// A size that is too large does far less harm, and can't be lowered so.
async fn raise_size(core: Weak<Core>, ino: Ino) {
    let Some(core) = core.upgrade().filter(|core| core.with(|state| state.follows(ino))) else { return };
    let size = match core.with(|state| state.sizes.heard(ino)) {
        Some(heard) => Ok(heard.size),
        None => core.transact(Effect::Reads, |txn| Ok(File::load(txn, ino, Intent::Pass)?.size)).await,
    };
    let Ok(size) = size else { return };
    let raising = core.with(|state| {
        state.tails.may_keep(ino, size);
        Some(state.promises.cache()?.raise_size(ino, size))
    });
    OptionFuture::from(raising).await;
}

impl State {
    pub fn take_notice(&mut self, ticket: Ticket, notice: Notice) {
        let (is_heeded, inode) = match notice {
            Notice::Owner => {
                self.prune_neighbours(ticket.ino);
                (self.promises.has(ticket.ino), None)
            }
            Notice::Size(inode) => (self.follows(ticket.ino), inode),
        };
        let inode = inode.filter(|_| is_heeded).and_then(|inode| Inode::decode(&inode).ok());
        inode.as_ref().inspect(|inode| self.tails.may_keep(ticket.ino, inode.size));
        self.sizes.hear(ticket.ino, inode);
        if !is_heeded {
            return self.note(ticket, false);
        }
        match self.notices.0.entry(ticket.ino) {
            Entry::Occupied(mut waiting) => waiting.get_mut().push(ticket),
            Entry::Vacant(waiting) => {
                waiting.insert(Vec::new());
                self.heed(ticket.ino, vec![ticket]);
            }
        }
    }

    fn note(&mut self, ticket: Ticket, is_heeded: bool) {
        let kept = Neighbours::of(ticket.ino, |ino| self.promises.has(ino));
        self.link.send(&ToServer::Noted { ticket, is_heeded, kept });
    }

    fn heed(&mut self, ino: Ino, tickets: Vec<Ticket>) {
        let (looking, core) = (self.look_again(ino), self.core.clone());
        let taking_in = self.taken_in_behind_pages(ino);
        let answer = move |state: &mut State| {
            tickets.into_iter().for_each(|ticket| state.note(ticket, true));
            match state.notices.0.get_mut(&ino).map(std::mem::take).filter(|next| !next.is_empty()) {
                Some(next) => state.heed(ino, next),
                None => _ = state.notices.0.remove(&ino),
            }
        };
        self.env.detach(Lane::Prompt, async move {
            select(pin!(looking), pin!(taking_in)).await;
            if let Some(core) = core.upgrade() {
                core.with(answer)
            }
        });
    }

    /// The kernel takes a new size in first, but its look then waits for the pages that are being read. Those
    /// may wait for the notice's sender, whose dirty pages wait for its truncation, which waits for our answer.
    ///
    /// A look that waits for the last page will then clear it from the new end on, so we let the file grow
    /// further under such a look only when nothing else will do.
    fn taken_in_behind_pages(&self, ino: Ino) -> impl Future<Output = ()> + use<> {
        let (env, core, heard) = (self.env.clone(), self.core.clone(), self.sizes.heard(ino));
        let last_resort = env.now() + 2 * self.heartbeat_interval();
        async move {
            let Some(heard) = heard else { return std::future::pending().await };
            let ask = |state: &mut State| {
                let end = state.promises.pages.being_read(ino).iter().map(|bytes| bytes.end).max()?;
                let may_answer = end <= heard.size || env.now() >= last_resort;
                state.promises.cache().filter(|_| may_answer).map(|cache| cache.has_taken_in(heard.clone()))
            };
            for tries in 0.. {
                env.sleep(FIRST_CHECK * 2u32.pow(tries.min(6))).await;
                let asking = core.upgrade().and_then(|core| core.with(ask));
                if OptionFuture::from(asking).await == Some(true) {
                    break;
                }
            }
        }
    }

    pub(super) fn look_again(&self, ino: Ino) -> impl Future<Output = ()> + use<> {
        // Long enough to wait out a dead node that holds the file.
        let (env, patience) = (self.env.clone(), 2 * self.lease());
        let can_refresh = self.promises.cache().is_some_and(|cache| cache.can_refresh());
        let settling = self.promises.cache().map(|cache| cache.settle(vec![ino]));
        let (core, looking) = (self.core.clone(), self.promises.refresh(vec![ino]).filter(|_| can_refresh));
        let setting_right = async move {
            if OptionFuture::from(looking).await != Some(true) {
                raise_size(core, ino).await;
            }
        };
        async move {
            OptionFuture::from(settling).await;
            let _ = env.timeout(patience, setting_right.boxed()).await;
        }
    }

    /// For a new connection, when notices may have been lost with the last.
    pub fn look_at_all_again(&mut self) {
        self.sizes.forget_heard(Ino(0)..=Ino(u64::MAX));
        if let Some(cache) = self.promises.cache() {
            let inos = self.promises.inodes();
            let (settling, looking) = (cache.settle(inos.clone()), cache.refresh(inos));
            self.env.detach(Lane::Prompt, settling.then(|()| looking).map(drop));
        }
    }
}
