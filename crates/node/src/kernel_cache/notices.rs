//! Keeps true what the kernel never lets run out: who owns a file, where a directory is, and how long an open file is (`sizes`).
//! It goes by those without asking, so it must be told. `server/members/notices.rs` tells us when.
//!
//! The change waits for our answer. That isn't given while a failed read keeps the kernel from being told, however long that lasts.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, OptionFuture};
use shoal_env::{Instant, Lane};
use shoal_format::Ino;
use shoal_format::wire::{Neighbours, Notice, Ticket, ToServer};
use tracing::warn;

use super::size::take_size;
use super::{PageUse, Side};
use crate::Node;
use crate::state::State;

/// Each time that a look has taken this long, we see whether it may be stuck.
const LONG_LOOK: Duration = Duration::from_millis(50);

/// One of a larger size must not wait behind the others, which take the lock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Owner,
    Shorter,
    Place,
    Size,
}

impl Topic {
    fn of(notice: &Notice) -> Self {
        match notice {
            Notice::Owner => Topic::Owner,
            Notice::Shorter => Topic::Shorter,
            Notice::Moved => Topic::Place,
            _ => Topic::Size,
        }
    }
}

type Subject = (Ino, Topic);

/// How a look has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Looked {
    /// The kernel was seen to have the present attributes.
    TakenIn,
    /// It couldn't be made, or the kernel disregarded it.
    Unsure,
    TooLong,
}

#[derive(Default)]
pub struct Notices {
    /// For each subject that the kernel is being told of, the notices that came too late for that, and share the next turn.
    waiting: BTreeMap<Subject, Vec<(Ticket, Notice)>>,
    /// Reads of items that have failed, for whatever operation. A look goes through the kernel, which doesn't pass their errors on.
    pub failed_reads: u64,
    /// The notices that wait for a commit beneath a directory: when each came, and its number.
    pub awaiting_commit: BTreeSet<(Instant, u64)>,
}

impl State {
    pub fn take_notice(&mut self, ticket: Ticket, notice: Notice) {
        let is_heeded = match notice {
            Notice::Owner | Notice::Moved => {
                self.prune_neighbours(ticket.ino);
                self.promises.has(ticket.ino)
            }
            Notice::Size(_) | Notice::Shorter => self.follows(ticket.ino),
            Notice::Growing => return self.note(ticket, self.follows(ticket.ino)),
            Notice::Wanted(wanted) => return self.answer_use(ticket, wanted),
            Notice::Overwriting(bytes) => return self.merge_for_writer(ticket, bytes),
            Notice::Cordon { id, dir, places } => return self.heed_cordon(ticket, id, dir, places),
            Notice::EndOfCordon(id) => {
                self.end_cordon(id);
                false
            }
            Notice::Lost => return self.make_up_for_lost_notices(ticket),
            Notice::Commit { .. } => return self.commit_for_snapshot(ticket),
            Notice::Pause(most) => return self.pause_for_snapshot(ticket, most),
            Notice::Resume => return self.resume_after_snapshot(),
            Notice::Counting if ticket.ino != Ino::VOLUME => return self.commit_beneath(ticket),
            Notice::Counting | Notice::Quotas => return self.heed_accountant(ticket, notice),
            Notice::Snapshots { newest } => {
                self.note_newest_snapshot(newest);
                self.drop_snapshot_list();
                false
            }
        };
        if !is_heeded {
            return self.note(ticket, false);
        }
        let subject = (ticket.ino, Topic::of(&notice));
        match self.notices.waiting.entry(subject) {
            Entry::Occupied(mut waiting) => waiting.get_mut().push((ticket, notice)),
            Entry::Vacant(waiting) => {
                waiting.insert(Vec::new());
                self.heed(subject, vec![(ticket, notice)]);
            }
        }
    }

    pub fn note(&mut self, ticket: Ticket, is_heeded: bool) {
        let kept = Neighbours::of(ticket.ino, |ino| self.promises.has(ino));
        self.link.send(&ToServer::Noted { ticket, is_heeded, kept });
    }

    fn heed(&mut self, subject @ (ino, topic): Subject, notices: Vec<(Ticket, Notice)>) {
        let sizes =
            notices.iter().filter_map(|(_, it)| if let Notice::Size(size) = it { Some(*size) } else { None });
        let telling = match sizes.max() {
            Some(size) => {
                let taking = self.begin_taking(&[ino]);
                take_size(self.core.clone(), ino, size).map(move |()| drop(taking)).boxed()
            }
            None => self.look_until_read(ino, move |state| match topic {
                // The kernel may forget it while reads fail.
                _ if !state.promises.has(ino) => None,
                Topic::Shorter => Some(state.take_shorter(ino).boxed()),
                Topic::Owner => Some(state.take_owner(ino).boxed()),
                _ => state.promises.cache().map(|cache| cache.follow_move(ino)),
            }),
        };
        let answer = move |state: &mut State| {
            notices.into_iter().for_each(|(ticket, _)| state.note(ticket, true));
            match state.notices.waiting.get_mut(&subject).map(std::mem::take).filter(|next| !next.is_empty())
            {
                Some(next) => state.heed(subject, next),
                None => _ = state.notices.waiting.remove(&subject),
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

    /// Makes a look, and makes it again for as long as reads fail beside it. Those may be anybody's, as of another file that is
    /// damaged. So once a look says that it has succeeded this resolves, and any further ones go on in the background.
    fn look_until_read(
        &self,
        ino: Ino,
        look: impl Fn(&State) -> Option<BoxFuture<'static, bool>> + Send + 'static,
    ) -> BoxFuture<'static, ()> {
        let (env, core, lease) = (self.env.clone(), self.core.clone(), self.lease());
        let (first, mut failures) = (look(self), self.notices.failed_reads);
        async move {
            let mut has_succeeded = OptionFuture::from(first).await != Some(false);
            let counter = core.clone();
            let mut has_failed = move || {
                let count = counter.upgrade().map(|core| core.with(|state| state.notices.failed_reads));
                count.is_some_and(|count| std::mem::replace(&mut failures, count) != count)
            };
            if !has_failed() {
                return;
            }
            let (clock, began, (holding, mut released)) = (env.clone(), env.now(), oneshot::channel::<()>());
            env.detach(Lane::Prompt, async move {
                let mut holding = Some(holding);
                loop {
                    holding.take_if(|_| has_succeeded);
                    let longest = if holding.is_some() { lease / 4 } else { Duration::MAX };
                    clock.sleep(LONG_LOOK.max(longest.min((clock.now() - began) / 16))).await;
                    let looking = core.upgrade().and_then(|core| core.with(|state| look(state)));
                    has_succeeded = OptionFuture::from(looking).await != Some(false);
                    if !has_failed() {
                        return;
                    }
                }
            });
            if env.timeout(lease, &mut released).await.is_err() {
                warn!(%ino, "another node's change of this inode waits until this node can read it from the disk");
                let _ = released.await;
            }
        }
        .boxed()
    }

    /// A look can wait for a page, whose read waits for the size that a truncation of our own will bring. That one waits
    /// for other nodes' looks, which may be waiting likewise. So we leave the look to finish by itself.
    ///
    /// It can also wait for a page whose read lacks space. The size is in by then, so a second look ends at once.
    fn take_shorter(&self, ino: Ino) -> impl Future<Output = bool> + use<> {
        let (env, core, looking) = (self.env.clone(), self.core.clone(), self.look_at_size(ino).shared());
        let is_behind_own = move |State { promises, .. }: &mut State| {
            promises.pages.has(ino, &PageUse::Truncating)
                && !promises.pages.being_read(ino, Side::Visible).is_empty()
        };
        let look_past = move |state: &mut State| {
            let cache = state
                .promises
                .cache()
                .filter(|_| !state.promises.pages.being_read(ino, Side::Visible).is_empty())?;
            let looking = state.look_by(ino, Some(cache.refresh_size(ino))).shared();
            state.env.detach(Lane::Prompt, looking.clone().map(drop));
            Some(looking)
        };
        async move {
            let mut second = None;
            loop {
                if let Ok(looked) = env.timeout(LONG_LOOK, looking.clone()).await {
                    return looked == Looked::TakenIn;
                }
                let core = core.upgrade();
                second = second.or_else(|| core.as_ref()?.with(look_past));
                if second.clone().and_then(FutureExt::now_or_never).is_some_and(|it| it != Looked::TooLong)
                    || core.is_none_or(|core| core.with(is_behind_own))
                {
                    env.detach(Lane::Prompt, looking.map(drop));
                    return true;
                }
            }
        }
    }

    /// A cache that can't refresh has nothing to gain from another try.
    fn take_owner(&self, ino: Ino) -> impl Future<Output = bool> + use<> {
        let can_refresh = self.promises.cache().is_some_and(|cache| cache.can_refresh());
        self.look_again(ino).map(move |looked| looked == Looked::TakenIn || !can_refresh)
    }

    pub(crate) fn look_again(&self, ino: Ino) -> impl Future<Output = Looked> + use<> {
        let can_refresh = self.promises.cache().is_some_and(|cache| cache.can_refresh());
        self.look_by(ino, self.promises.refresh(vec![ino]).filter(|_| can_refresh))
    }

    /// The same, for the size of an open file. That needs no root.
    pub(crate) fn look_at_size(&self, ino: Ino) -> impl Future<Output = Looked> + use<> {
        self.look_by(ino, self.promises.cache().map(|cache| cache.refresh_size(ino)))
    }

    fn look_by(
        &self,
        ino: Ino,
        looking: Option<BoxFuture<'static, bool>>,
    ) -> impl Future<Output = Looked> + use<> {
        // Long enough to wait out a dead node that holds the file.
        let (env, patience) = (self.env.clone(), 2 * self.lease());
        let settling = self.promises.cache().map(|cache| cache.settle(vec![ino]));
        let core = self.core.clone();
        let setting_right = async move {
            if OptionFuture::from(looking).await == Some(true) {
                return Looked::TakenIn;
            }
            if let Some(core) = core.upgrade() {
                core.raise_to_true_size(ino).await;
            }
            Looked::Unsure
        };
        async move {
            OptionFuture::from(settling).await;
            env.timeout(patience, setting_right.boxed()).await.unwrap_or(Looked::TooLong)
        }
    }

    /// For a new connection, when notices may have been lost with the last.
    pub fn look_at_all_again(&mut self) {
        self.programs.note_gap();
        if self.promises.cache().is_some() {
            let following = self.look_until_read(Ino::ROOT, |state| {
                Some(state.promises.cache()?.follow_all_moves().map(|()| true).boxed())
            });
            let looking = self.look_until_read(Ino::ROOT, |state| {
                let (cache, inos) = (state.promises.cache()?, state.promises.inodes());
                let (settling, looking) = (cache.settle(inos.clone()), cache.refresh(inos));
                Some(settling.then(|()| looking).map(|_| true).boxed())
            });
            [following, looking].into_iter().for_each(|work| self.env.detach(Lane::Prompt, work));
        }
    }
}

impl Node {
    /// For a kernel that is about to be given attributes which couldn't be confirmed, since a read has failed.
    pub fn look_once_readable(&self, ino: Ino) {
        let core = self.core.clone();
        self.env().detach(Lane::Prompt, async move {
            core.env.sleep(LONG_LOOK).await;
            core.with(|state| {
                state.look_until_read(ino, move |state| Some(state.look_at_size(ino).map(|_| true).boxed()))
            })
            .await
        });
    }
}
