//! Keeps true what the kernel never lets run out: who owns a file, where a directory is, and how long an open file is (`sizes`).
//! It goes by those without asking, so it must be told. `server/members/notices.rs` tells us when.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use futures::FutureExt;
use futures::future::OptionFuture;
use shoal_env::Lane;
use shoal_format::Ino;
use shoal_format::wire::{Neighbours, Notice, Ticket, ToServer};

use super::sizes::take_size;
use crate::state::State;

/// One of a larger size must not wait behind the others, which take the lock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Look,
    Place,
    Size,
}

impl Topic {
    fn of(notice: &Notice) -> Self {
        match notice {
            Notice::Owner | Notice::Shorter => Topic::Look,
            Notice::Moved => Topic::Place,
            Notice::Lost => Topic::Size,
            Notice::Size(_) | Notice::Wanted(_) => Topic::Size,
        }
    }
}

type Subject = (Ino, Topic);

/// For each subject that the kernel is being told of, the notices that came too late for that, and share the next turn.
#[derive(Default)]
pub struct Notices(BTreeMap<Subject, Vec<(Ticket, Notice)>>);

impl State {
    pub fn take_notice(&mut self, ticket: Ticket, notice: Notice) {
        let is_heeded = match notice {
            Notice::Owner | Notice::Moved => {
                self.prune_neighbours(ticket.ino);
                self.promises.has(ticket.ino)
            }
            Notice::Size(_) | Notice::Shorter => self.follows(ticket.ino),
            Notice::Wanted(wanted) => return self.answer_use(ticket, wanted),
            Notice::Lost => return self.make_up_for_lost_notices(ticket),
        };
        if !is_heeded {
            return self.note(ticket, false);
        }
        let subject = (ticket.ino, Topic::of(&notice));
        match self.notices.0.entry(subject) {
            Entry::Occupied(mut waiting) => waiting.get_mut().push((ticket, notice)),
            Entry::Vacant(waiting) => {
                waiting.insert(Vec::new());
                self.heed(subject, vec![(ticket, notice)]);
            }
        }
    }

    pub(super) fn note(&mut self, ticket: Ticket, is_heeded: bool) {
        let kept = Neighbours::of(ticket.ino, |ino| self.promises.has(ino));
        self.link.send(&ToServer::Noted { ticket, is_heeded, kept });
    }

    fn heed(&mut self, subject @ (ino, topic): Subject, notices: Vec<(Ticket, Notice)>) {
        let sizes =
            notices.iter().filter_map(|(_, it)| if let Notice::Size(size) = it { Some(*size) } else { None });
        let telling = match sizes.max() {
            Some(size) => take_size(self.core.clone(), ino, size).boxed(),
            None if topic == Topic::Look => self.look_again(ino).map(drop).boxed(),
            None => OptionFuture::from(self.promises.cache().map(|cache| cache.follow_move(ino)))
                .map(drop)
                .boxed(),
        };
        let answer = move |state: &mut State| {
            notices.into_iter().for_each(|(ticket, _)| state.note(ticket, true));
            match state.notices.0.get_mut(&subject).map(std::mem::take).filter(|next| !next.is_empty()) {
                Some(next) => state.heed(subject, next),
                None => _ = state.notices.0.remove(&subject),
            }
        };
        let core = self.core.clone();
        self.env.detach(Lane::Prompt, async move {
            telling.await;
            if let Some(core) = core.upgrade() {
                core.with(answer)
            }
        });
    }

    /// False if it took too long.
    pub(super) fn look_again(&self, ino: Ino) -> impl Future<Output = bool> + use<> {
        // Long enough to wait out a dead node that holds the file.
        let (env, patience) = (self.env.clone(), 2 * self.lease());
        let can_refresh = self.promises.cache().is_some_and(|cache| cache.can_refresh());
        let settling = self.promises.cache().map(|cache| cache.settle(vec![ino]));
        let (core, looking) = (self.core.clone(), self.promises.refresh(vec![ino]).filter(|_| can_refresh));
        let setting_right = async move {
            if OptionFuture::from(looking).await != Some(true)
                && let Some(core) = core.upgrade()
            {
                core.raise_to_true_size(ino).await;
            }
        };
        async move {
            OptionFuture::from(settling).await;
            env.timeout(patience, setting_right.boxed()).await.is_ok()
        }
    }

    /// For a new connection, when notices may have been lost with the last.
    pub fn look_at_all_again(&mut self) {
        if let Some(cache) = self.promises.cache() {
            let inos = self.promises.inodes();
            let (settling, looking) = (cache.settle(inos.clone()), cache.refresh(inos));
            self.env.detach(Lane::Prompt, settling.then(|()| looking).map(drop));
        }
    }
}
