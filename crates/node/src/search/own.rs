//! The changes that this node had made, but not committed, when a search began. The search must see them.
//!
//! It can lay them over a server's answer, but only if they are newer than that answer. They are for as long as we keep
//! their locks, which is until they are committed or the lease ends. In any doubt the search has them committed instead,
//! and from then on lays nothing over anything.

use shoal_format::inode::Head;
use shoal_format::tag::Change;
use shoal_format::wire::{Matching, View};
use shoal_format::{Incarnation, Ino, Key, Tag};

use super::meanwhile::Meanwhile;
use super::metered::Metered;
use super::paths::{Inodes, Known};
use super::resolve::Sifter;
use crate::Result;
use crate::items::changes::{Changed, Changes};
use crate::state::State;

/// The most of our changes that are copied under the node's mutex. More are committed instead.
const MAX_TAGS: usize = Matching::MAX_OVERRIDES;
const MAX_INODES: usize = 4 << 10;
/// Comparing a change with more tags than this would cost more than copying it.
const MAX_PICKED: usize = 8;
/// The most files whose directories are asked for along with the matches, and the most levels that are climbed for each.
const MAX_PARENTS: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub struct Own {
    /// The count of commits that will hold them all.
    through: u64,
}

/// Where this node stood just before it asked for a view.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Standing {
    who: Incarnation,
    frozen: u64,
    done: u64,
}

impl Standing {
    /// `None` without a lease. We may then have been fenced, and our last commit been saved and overtaken.
    pub fn of(state: &State) -> Option<Self> {
        let (frozen, done) = state.commits.counts();
        state.has_lease(state.env.now()).then(|| Self { who: state.life().who, frozen, done })
    }

    /// Asked once the view is there: whether what was uncommitted before is newer than all that the view has of it.
    pub fn holds(self, state: &State) -> bool {
        Self::of(state) == Some(self)
    }
}

/// What must still be so once a view is there, for some of our files to be laid over it.
pub struct Premise {
    standing: Standing,
    meanwhile: Meanwhile,
    /// Sorted.
    files: Vec<Ino>,
}

impl Premise {
    pub fn new(state: &mut State, standing: Standing, files: Vec<Ino>) -> Self {
        Self { standing, meanwhile: state.items.activity.watch(), files }
    }

    /// A file that we have changed since may have left a directory, which the view then has in a later place.
    pub fn holds(&self, state: &State) -> bool {
        self.standing.holds(state)
            && !reshapes(state)
            && !self.meanwhile.may_have_changed(&state.items.activity, &self.files)
    }
}

/// What to lay over a view that is yet to be asked for.
pub enum Overlay {
    /// The view will have all that the search must see.
    Needless,
    /// Of use only if the standing holds once the view is there.
    Possible(Standing),
    /// They have to be committed first.
    Impossible,
}

impl Own {
    /// For a search that has yet to begin.
    pub const ALL: Self = Self { through: u64::MAX };

    pub fn as_of(state: &State) -> Self {
        Self { through: state.commits.counts().0 + u64::from(!state.items.open.is_empty()) }
    }

    fn is_committed(self, state: &State) -> bool {
        state.commits.counts().1 >= self.through || state.items.is_all_committed()
    }

    /// Returns once any later answer from a server holds these changes.
    pub async fn commit(self, core: &Metered) -> Result<()> {
        if core.with(|state| state.check_alive().map(|()| self.is_committed(state)))? {
            return Ok(());
        }
        core.sync().await
    }

    /// Our changes to tags, oldest first: to all, or at least to those that are `wanted`. They are true as of now, which is a
    /// moment within the search.
    pub async fn tags(self, core: &Metered, wanted: Option<&[&Tag]>) -> Result<Vec<(Tag, Ino, Change)>> {
        let wanted = wanted.filter(|wanted| wanted.len() <= MAX_PICKED);
        let is_wanted =
            |tag: &Tag| wanted.is_none_or(|wanted| wanted.contains(&tag)) || *tag == Tag::NAMELESS;
        let copied = core.with(|state| {
            if self.is_committed(state) {
                return Some(Vec::new());
            }
            let all = state.items.uncommitted().flat_map(|changes| &changes.tags);
            let picked = Vec::from_iter(all.filter(|(tag, ..)| is_wanted(tag)).take(MAX_TAGS + 1));
            match picked.len() {
                0 => Some(Vec::new()),
                1..=MAX_TAGS => Standing::of(state).map(|_| picked.into_iter().cloned().collect()),
                _ => None,
            }
        });
        // Which files have no name is learnt from the index alone.
        match copied.filter(|changes| changes.iter().all(|(tag, ..)| *tag != Tag::NAMELESS)) {
            Some(changes) => Ok(changes),
            None => self.commit(core).await.map(|()| Vec::new()),
        }
    }

    pub fn overlay(self, state: &State) -> Result<Overlay> {
        state.check_alive()?;
        Ok(match Standing::of(state) {
            _ if self.is_committed(state) => Overlay::Needless,
            Some(standing) if !reshapes(state) => Overlay::Possible(standing),
            _ => Overlay::Impossible,
        })
    }
}

fn reshapes(state: &State) -> bool {
    state.items.uncommitted().any(|changes| changes.reshapes)
}

/// An inode as the last of `layers` to change it left it.
fn latest<'a>(layers: &[&'a Changes], ino: Ino) -> Option<&'a Changed> {
    layers.iter().rev().find_map(|changes| changes.items.get(&Key::inode(ino)))
}

/// A directory as it was made, if that was in `layers`. Another node may have moved it before a later one.
fn made<'a>(layers: &[&'a Changes], dir: Ino) -> Option<&'a Changed> {
    layers.iter().find_map(|changes| changes.items.get(&Key::inode(dir))).filter(|it| it.before.is_none())
}

/// The committed directories above the files that match by our own changes alone. It only saves asking for them later.
pub fn parents(state: &State, asked: &Matching) -> Vec<Ino> {
    let layers = Vec::from_iter(state.items.uncommitted());
    let has_all = |ino: &Ino| asked.tags.iter().all(|(_, own)| own.binary_search(&(*ino, true)).is_ok());
    let parent = |inode: Option<&Changed>| Some(Head::decode(inode?.value.as_deref()?).ok()?.parent);
    let files = asked.tags[0].1.iter().map(|(ino, _)| *ino).filter(has_all).take(MAX_PARENTS);
    let above =
        |file| std::iter::successors(parent(latest(&layers, file)), |dir| parent(made(&layers, *dir)));
    files.filter_map(|file| above(file).take(MAX_PARENTS).last()).collect()
}

/// What [`inodes`] would have given when `view` was asked for, less what that view has. `None` if that can't be told.
///
/// Each of those files stayed as it was, and under our lock, from then until after the view was taken. One that we have
/// changed since may by now be in a directory which the view has in another place.
pub fn inodes_as_asked(
    state: &State,
    (then, meanwhile): (Standing, &Meanwhile),
    view: View,
    inos: &[Ino],
    sifter: &Sifter,
) -> Result<Option<Inodes>> {
    let now = Standing::of(state).filter(|now| now.who == then.who);
    let Some(commits) = now.and_then(|now| meanwhile.commits_after(view.upto, now.done - then.done)) else {
        return Ok(None);
    };
    let layers = Vec::from_iter(commits.iter().map(|changes| &**changes).chain(state.items.uncommitted()));
    Ok(inodes(&layers, inos, sifter)?.filter(|inodes| {
        let ours = Vec::from_iter(inos.iter().copied().filter(|ino| inodes.contains_key(ino)));
        !meanwhile.may_have_changed(&state.items.activity, &ours)
    }))
}

/// Those of `inos` that `layers` change, and the new directories above them. `None` if the changes go beyond that.
///
/// Short of moving a directory, nothing that we do changes the path of a file whose own inode we
/// haven't changed.
pub fn inodes(layers: &[&Changes], inos: &[Ino], sifter: &Sifter) -> Result<Option<Inodes>> {
    if layers.iter().any(|changes| changes.reshapes) {
        return Ok(None);
    }
    let mut inodes = Inodes::default();
    for mut ino in inos.iter().copied() {
        let mut is_hit = true;
        while !inodes.contains_key(&ino)
            && let Some(Changed { value, .. }) = if is_hit { latest(layers, ino) } else { made(layers, ino) }
        {
            let inode = Known::decode(value.as_deref(), sifter.caller, sifter.trial.is_some())?;
            // Attributes that have spilled are not in the inode.
            let lacks_tags =
                inode.as_ref().is_some_and(Known::has_spilled) && sifter.trial.is_some() && is_hit;
            if lacks_tags || inodes.len() == MAX_INODES {
                return Ok(None);
            }
            let parent = inode.as_ref().map_or(ino, |inode| inode.parent);
            inodes.insert(std::mem::replace(&mut ino, parent), inode);
            is_hit = inos.binary_search(&ino).is_ok();
        }
    }
    Ok(Some(inodes))
}
