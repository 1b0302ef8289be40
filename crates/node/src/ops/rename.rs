//! Renaming.

use shoal_format::inode::FileType;
use shoal_format::item::Entry;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key};

use super::ancestors::{Climbed, check_outside};
use super::names::{check_empty, check_seen, entry};
use super::{Actor, File, New, Owner};
use crate::kernel_cache::move_barrier::{Cordoning, Displaced};
use crate::quotas::Liability;
use crate::state::State;
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rename {
    Replace,
    NoReplace,
    Exchange,
    /// Leaves the character device 0:0 under the old name, as overlay file systems want.
    Whiteout {
        replace: bool,
        owner: Owner,
    },
}

/// A directory, and a name in it.
type Place<'a> = (Ino, &'a [u8]);

impl Node {
    /// For a directory, it returns once other nodes' kernels have followed it.
    pub async fn rename(
        &self,
        dir: Ino,
        name: &[u8],
        new_dir: Ino,
        new_name: &[u8],
        how: Rename,
    ) -> Result<()> {
        let moved = self.rename_as([Actor::ROOT; 2], (dir, name), (new_dir, new_name), how, &[]).await?;
        self.core.env.witness(shoal_env::Milestone::TookEffect);
        for dir in &moved.dirs {
            self.owner_known(*dir).await?;
        }
        drop(moved);
        self.searches_know_of_rename(dir, new_dir).await
    }

    /// Must follow [`Node::rename_as`].
    pub async fn searches_know_of_rename(&self, dir: Ino, new_dir: Ino) -> Result<()> {
        self.searches_know(new_dir).await?;
        // An exchange moves a file each way.
        self.searches_know(dir).await.map(drop)
    }

    /// `seen` are the directories that its kernel may take to be replaced. Gives those that were moved or replaced.
    ///
    /// There is an actor for each name, since what the kernel checked under one says nothing of the other.
    pub async fn rename_as(
        &self,
        actors: [&Actor; 2],
        from: Place<'_>,
        to: Place<'_>,
        how: Rename,
        seen: &[Ino],
    ) -> Result<Displaced> {
        let (mut climbed, mut cordoning) = (None, Cordoning::default());
        loop {
            let rename = |txn: &mut Txn| {
                let dirs = rename_as(txn, actors, from, to, how, seen, climbed.as_ref())?;
                cordoning.check(txn, dirs)
            };
            let done = self.rename_in_any_space(to, how, rename).await;
            match done {
                Err(Error::TooDeep(_)) => drop(climbed.take()),
                Err(_) if Box::pin(cordoning.put_up(&self.core, &[from, to])).await => continue,
                done => return cordoning.finish(done),
            }
            let destinations = if how == Rename::Exchange { &[to.0, from.0][..] } else { &[to.0] };
            climbed = Some(Box::pin(self.climb(destinations)).await?);
        }
    }

    async fn rename_in_any_space(
        &self,
        to: Place<'_>,
        how: Rename,
        rename: impl Fn(&mut Txn) -> Step<Vec<Ino>>,
    ) -> Result<Vec<Ino>> {
        // A new name can take more room than the old one did. So only a rename that deletes what it
        // replaces may use the space that is kept for deleting.
        let replace = |txn: &mut Txn| match entry(txn, to.0, to.1, Intent::Write)? {
            (_, Some(_)) => rename(txn),
            (_, None) => Err(Error::NoSpace.into()),
        };
        match self.core.transact(Effect::Adds, &rename).await {
            Err(Error::NoSpace) if how == Rename::Replace => {
                self.core.transact(Effect::Deletes, replace).await
            }
            done => done,
        }
    }
}

pub fn rename(txn: &mut Txn, from: Place, to: Place, how: Rename) -> Step<()> {
    rename_as(txn, [Actor::ROOT; 2], from, to, how, &[], None).map(drop)
}

fn rename_as(
    txn: &mut Txn,
    actors: [&Actor; 2],
    from: Place,
    to: Place,
    how: Rename,
    seen: &[Ino],
    climbed: Option<&Climbed>,
) -> Step<Vec<Ino>> {
    let mut old_parent = File::load_dir(txn, from.0, Intent::Stamp)?;
    let new_parent = (to.0 != from.0).then(|| File::load_dir(txn, to.0, Intent::Stamp)).transpose()?;
    let (old_key, source) = entry(txn, from.0, from.1, Intent::Write)?;
    let (new_key, target) = entry(txn, to.0, to.1, Intent::Write)?;
    let source = source.ok_or(Error::NotFound)?;
    let is_dir = |entry: Entry| entry.file_type == FileType::Directory;

    match (how, target) {
        (Rename::NoReplace | Rename::Whiteout { replace: false, .. }, Some(_)) => {
            return Err(Error::Exists.into());
        }
        (Rename::Exchange, None) => return Err(Error::NotFound.into()),
        _ => {}
    }
    check_seen(txn, seen, target.map(|target| target.ino))?;
    if target.is_some_and(|target| target.ino == source.ino) {
        return Ok(Vec::new());
    }
    let sides = [
        (&old_parent, Some(source), true),
        (new_parent.as_ref().unwrap_or(&old_parent), target, how == Rename::Exchange),
    ];
    for (actor, (parent, entry, is_moved)) in actors.into_iter().zip(sides) {
        let Some(entry) = entry else {
            actor.check_adding(txn, parent)?;
            continue;
        };
        let file = File::load(txn, entry.ino, Intent::Write)?;
        actor.check_removal(txn, parent, &file)?;
        if is_moved && file.is_dir() && from.0 != to.0 {
            actor.check_moving(txn, &file)?;
        }
    }
    if from.0 != to.0 && is_dir(source) {
        check_outside(txn, to.0, source.ino, climbed)?;
    }
    // How many subdirectories each parent gains.
    let mut gains =
        (-i32::from(is_dir(source)), i32::from(is_dir(source)) - i32::from(target.is_some_and(is_dir)));
    let mut left_behind = None;
    match target {
        Some(target) if how == Rename::Exchange => {
            if from.0 != to.0 && is_dir(target) {
                check_outside(txn, from.0, target.ino, climbed)?;
            }
            relocate(txn, target.ino, to, (&old_parent, from.1))?;
            gains.0 += i32::from(is_dir(target));
            left_behind = Some(target.encode());
        }
        Some(target) => {
            match (is_dir(source), is_dir(target)) {
                (true, false) => return Err(Error::NotDir.into()),
                (false, true) => return Err(Error::IsDir.into()),
                (true, true) => {
                    check_empty(txn, target.ino)?;
                    txn.announce(State::announce_move, target.ino);
                }
                (false, false) => {}
            }
            File::load(txn, target.ino, Intent::Write)?.unname(txn, to.0, to.1)?;
        }
        None => {}
    }
    relocate(txn, source.ino, from, (new_parent.as_ref().unwrap_or(&old_parent), to.1))?;
    if let Rename::Whiteout { owner, .. } = how {
        let mut whiteout =
            File::make(txn, &old_parent, from.1, &New { owner, ..New::of(FileType::CharDevice, 0) })?;
        whiteout.store(txn)?;
        left_behind = Some(whiteout.entry().to_vec());
    }

    match new_parent {
        Some(mut new_parent) => {
            old_parent.stamp(txn, gains.0)?;
            new_parent.stamp(txn, gains.1)?;
        }
        None => old_parent.stamp(txn, gains.0 + gains.1)?,
    }
    txn.put(new_key, &source.encode())?;
    match left_behind {
        Some(entry) => txn.put(old_key, &entry)?,
        None => txn.delete(old_key)?,
    }
    Ok([Some(source), target]
        .into_iter()
        .flatten()
        .filter(|entry| is_dir(*entry))
        .map(|entry| entry.ino)
        .collect())
}

/// Changes one of a file's ways back to its names.
fn relocate(txn: &mut Txn, ino: Ino, from: Place, (dir, name): (&File, &[u8])) -> Step<()> {
    let (mut file, to) = (File::load(txn, ino, Intent::Write)?, (dir.ino, name));
    txn.liability = Liability::Settled;
    file.enter(txn, dir, Some(from.0))?;
    if (file.parent, &file.name[..]) == from {
        (file.parent, file.name) = (to.0, to.1.into());
    } else {
        txn.delete(Key::link(ino, from.0, from.1))?;
        txn.put(Key::link(ino, to.0, to.1), &[])?;
    }
    txn.reshapes |= file.is_dir() || file.nlink > 1;
    if file.is_dir() {
        txn.announce(State::announce_move, ino);
    }
    file.touch(txn)?;
    file.store(txn)
}
