//! `stat`, `chmod` and their kin, and opening and closing.

use shoal_format::inode::FileType;
use shoal_format::key::range;
use shoal_format::limits::SECTOR;
use shoal_format::lock::Intent;
use shoal_format::wire::Call;
use shoal_format::{Ino, Key, Timestamp};

use super::{Actor, File};
use crate::state::State;
use crate::txn::{Effect, Sequel, Step, Txn};
use crate::{Error, Node, Result};

pub const SET_UID: u16 = 0o4000;
pub const SET_GID: u16 = 0o2000;
pub const GROUP_EXECUTE: u16 = 0o010;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attr {
    pub ino: Ino,
    pub file_type: FileType,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub nlink: u32,
    pub rdev: u32,
    pub size: u64,
    pub bytes_used: u64,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
}

impl Attr {
    /// Whether it is a busy directory's, whose times and link count weren't read. [`Node::stat`] gives those.
    pub fn is_partial(&self) -> bool {
        self.file_type == FileType::Directory && self.nlink == 1
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SetTime {
    Now,
    To(Timestamp),
}

#[derive(Debug, Clone, Default)]
pub struct SetAttr {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<SetTime>,
    pub mtime: Option<SetTime>,
    /// Clears the set-user-ID bit, and the set-group-ID bit of an executable.
    pub drop_privileges: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Usage {
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// Less, if a quota allows more than the volume has.
    pub available_bytes: u64,
    pub inodes: u64,
    /// If a quota limits them.
    pub free_inodes: Option<u64>,
}

impl File {
    /// A busy directory is changing as we look. Its times are given as now, so that no change is ever
    /// missed, and its link count as 1, which by convention means "not counted".
    pub fn attr(&self, txn: &mut Txn) -> Attr {
        txn.state.note_look_at(self.ino);
        let attr = if self.is_joint {
            Attr { mtime: txn.wall_time(), ctime: txn.wall_time(), nlink: 1, ..self.stored_attr() }
        } else if txn.state.promises.may_be_dirty(self.ino) {
            self.attr_with_stores(txn.state)
        } else {
            self.stored_attr()
        };
        // Ganesha tells clients of a change by the later of the two times, so that must differ after each.
        let is_hidden = txn.state.folds_acls && attr.mtime > attr.ctime;
        let ctime = if is_hidden {
            Timestamp(attr.mtime.0.saturating_add(attr.ctime.0.rem_euclid(999_999_937)))
        } else {
            attr.ctime
        };
        self.with_shown_mode(txn, Attr { ctime, ..attr })
    }

    pub fn with_shown_mode(&self, txn: &Txn, attr: Attr) -> Attr {
        Attr { mode: self.shown_mode(txn).unwrap_or(self.mode & !0o077), ..attr }
    }

    /// A mapped hole that could have been stored to counts as used, as it counts as data in `seek`.
    fn attr_with_stores(&self, state: &State) -> Attr {
        let (stored, all) = (self.stored_attr(), self.size.div_ceil(SECTOR));
        // A file that lives in its inode may have no sector set aside.
        let is_small = self.fits_inode(state, self.size);
        let holes = if is_small { all } else { state.purse.holes.true_holes_within(self.ino, &(0..all)) };
        let holes = holes + u64::from(state.is_on_credit(self.ino));
        // A `write` may have filled some of them since.
        Attr { bytes_used: stored.bytes_used.max(all.min(self.sectors + holes) * SECTOR), ..stored }
    }

    pub fn stored_attr(&self) -> Attr {
        Attr {
            ino: self.ino,
            file_type: self.file_type,
            mode: self.mode,
            uid: self.uid,
            gid: self.gid,
            nlink: self.nlink,
            rdev: self.rdev,
            size: self.size,
            // Tools take a file that uses no blocks for one big hole.
            bytes_used: self.sectors * SECTOR
                + (self.inline.len() as u64 + u64::from(self.is_offline())).next_multiple_of(512),
            atime: self.atime,
            mtime: self.mtime,
            ctime: self.ctime,
        }
    }

    /// [`File::attr`], for a file that the kernel is about to be handed.
    pub fn looked_up(&self, txn: &mut Txn) -> Attr {
        txn.afterwards(State::count_lookup, self.ino);
        self.attr(txn)
    }

    pub fn load_to_open(txn: &mut Txn, ino: Ino) -> Step<File> {
        let file = File::load(txn, ino, Intent::Pass)?;
        // Somebody may be waiting to delete it, and we would wait behind them.
        if file.nlink == 0 && !txn.state.opens.contains_key(&ino) {
            Err(Error::Stale.into())
        } else {
            Ok(file)
        }
    }
}

impl State {
    pub fn close(&mut self, ino: Ino) {
        match self.opens.get_mut(&ino) {
            Some(count @ 2..) => *count -= 1,
            _ => {
                self.opens.remove(&ino);
                self.promises.withdraw(ino);
                self.listing.closed(ino);
                self.open_list.closed(ino);
                self.sizes.closed(ino);
                self.tails.closed(ino);
                self.own_kernel.closed(ino);
                self.orphans.closed(ino);
                self.end_overwrite(ino);
                self.look_at_orphan(ino);
                self.answer_recalls_of([&range::whole(ino)]);
            }
        }
    }

    pub fn count_open(&mut self, ino: Ino) {
        *self.opens.entry(ino).or_default() += 1;
        if self.orphans.has(ino) {
            self.note_open_orphan(ino);
        }
    }
}

impl Txn<'_> {
    /// Has other nodes' kernels told of a file's new owner, or a directory's new place.
    pub(crate) fn announce(&mut self, announce: Sequel, ino: Ino) {
        // Whoever unpacks or copies a tree gives away files that no other node has seen.
        if !self.state.locks.at(&Key::inode(ino)).is_some_and(|lock| lock.is_fresh) {
            self.afterwards(announce, ino);
        }
    }

    /// Keeps `ino` from being deleted, anywhere, until [`Node::close`].
    pub fn open(&mut self, ino: Ino) -> Step<()> {
        if !self.state.opens.contains_key(&ino) {
            self.lock(Key::open(ino).only(), Intent::Read)?;
        }
        self.afterwards(State::count_open, ino);
        Ok(())
    }
}

impl Node {
    /// Exact, even if nodes that are adding to a directory must commit first.
    pub async fn stat(&self, ino: Ino) -> Result<Attr> {
        self.core.transact(Effect::Reads, |txn| Ok(File::load(txn, ino, Intent::Read)?.attr(txn))).await
    }

    /// The same, except that a busy directory is left to its writers: see [`Attr::is_partial`].
    pub async fn glance(&self, ino: Ino) -> Result<Attr> {
        let glancing = self.core.transact(Effect::Reads, |txn| {
            txn.join_turn(ino);
            Ok(File::load(txn, ino, Intent::Pass)?.attr(txn))
        });
        glancing.await
    }

    /// [`Node::glance`], as a step of [`Node::while_truncating`].
    pub async fn glance_for_truncation(&self, ino: Ino) -> Result<Attr> {
        let glance = |txn: &mut Txn| {
            // The kernel truncates between a refused write and its next try.
            txn.join_turn(ino);
            Ok(File::load(txn, ino, Intent::Pass)?.attr(txn))
        };
        self.core.transact_for(Some(ino), Effect::Reads, glance).await
    }

    pub async fn set_attr(&self, ino: Ino, set: SetAttr) -> Result<Attr> {
        let attr = self.set_attr_here(ino, &set).await?;
        if set.mode.is_some() || set.uid.is_some() || set.gid.is_some() {
            self.searches_know(ino).await?;
        }
        Ok(attr)
    }

    /// The same, without waiting until [other nodes' searches know](Node::searches_know).
    pub async fn set_attr_here(&self, ino: Ino, set: &SetAttr) -> Result<Attr> {
        self.set_attr_if(Actor::ROOT, ino, set, |_, _| Ok(set.clone())).await
    }

    /// The same, for a kernel's request. [`Node::searches_know`] must follow a change of permissions.
    pub async fn set_attr_as(&self, actor: &Actor, ino: Ino, set: &SetAttr) -> Result<Attr> {
        self.set_attr_if(actor, ino, set, |txn, file| actor.check_setting(txn, file, set)).await
    }

    /// `judge` gives what is to be done for `set`.
    async fn set_attr_if(
        &self,
        actor: &Actor,
        ino: Ino,
        set: &SetAttr,
        judge: impl Fn(&Txn, &File) -> Step<SetAttr>,
    ) -> Result<Attr> {
        let effect = if set.size.is_some() { Effect::Deletes } else { Effect::Adds };
        self.change_file_for(set.size.map(|_| ino), ino, effect, |txn, file| {
            file.touch(txn)?;
            let (set, now) = (judge(txn, file)?, file.ctime);
            if let Some(size) = set.size {
                file.check_not_running(txn)?;
                self.before_overwriting(txn, ino, size.min(file.size)..size.max(file.size))?;
                file.resize(txn, size)?;
                file.mtime = now;
            }
            let is_chown = (set.uid.is_some() || set.gid.is_some()) && !file.is_dir();
            actor.as_writer(set.drop_privileges && !file.is_dir() || is_chown).clear_set_id(file);
            if set.size.is_some() || is_chown {
                file.put_xattr(txn, b"security.capability", None)?;
            }
            if let Some(mode) = set.mode {
                let mode = file.unfolded(txn, mode & 0o7777)?;
                file.chmod(txn, mode)?;
            }
            let is_given =
                set.uid.is_some_and(|uid| uid != file.uid) || set.gid.is_some_and(|gid| gid != file.gid);
            if is_given {
                txn.announce(State::announce_owner, ino);
            }
            let time = |set| if let SetTime::To(time) = set { time } else { now };
            (file.uid, file.gid) = (set.uid.unwrap_or(file.uid), set.gid.unwrap_or(file.gid));
            (file.atime, file.mtime) =
                (set.atime.map_or(file.atime, time), set.mtime.map_or(file.mtime, time));
            if set.size.is_some() {
                file.check_growth(txn)?;
            }
            txn.reshapes |= file.is_dir() && (set.mode.is_some() || set.uid.is_some() || set.gid.is_some());
            Ok(file.attr(txn))
        })
        .await
    }

    /// Returns once other nodes' kernels know of the owner that [`Node::set_attr`] gave this file, or of the place that a rename
    /// gave this directory, and says whether that took any waiting. Until then, they may refuse the new owner.
    pub async fn owner_known(&self, ino: Ino) -> Result<bool> {
        let is_notice =
            |call: &Call| matches!(call, Call::Announce(file, notice) if *file == ino && notice.is_for_all());
        let is_awaited = self.core.with(|state| state.link.awaits(is_notice));
        self.core.wait(|state| (!state.link.awaits(is_notice)).then_some(is_awaited)).await
    }

    /// Keeps a file readable, even once it has no name, until [`Node::close`]. One that was released is staged.
    pub async fn open(&self, ino: Ino) -> Result<()> {
        if self.open_unstaged(ino).await? {
            // It must not stay open if this call is dropped meanwhile.
            self.close(ino);
            Box::pin(self.stage_to_read(ino)).await?;
            self.open_unstaged(ino).await?;
        }
        Ok(())
    }

    /// The same, for a caller who may not read it. Says whether it is offline.
    pub async fn open_unstaged(&self, ino: Ino) -> Result<bool> {
        let opening = self.core.transact(Effect::Reads, move |txn| {
            let is_offline = File::load_to_open(txn, ino)?.is_offline();
            txn.open(ino).map(|()| is_offline)
        });
        opening.await
    }

    /// Opens a file once more that is open already.
    pub fn keep_open(&self, ino: Ino) {
        self.core.with(|state| state.count_open(ino));
    }

    pub fn close(&self, ino: Ino) {
        self.core.with(|state| state.close(ino));
    }

    /// As of the latest commit, and of our own changes since.
    pub async fn usage(&self) -> Result<Usage> {
        self.core.refresh().await?;
        Ok(self.core.with(|state| {
            state.drain_rings();
            let changes = || state.items.uncommitted();
            let freeing = changes().filter(|_| state.news.newest_snapshot.is_none());
            let free_bytes =
                state.news.free_bytes + freeing.map(|changes| changes.freed.bytes()).sum::<u64>();
            let free_bytes = free_bytes
                .saturating_sub(changes().map(|c| c.data_bytes()).sum())
                .min(state.news.total_bytes);
            Usage {
                total_bytes: state.news.total_bytes,
                free_bytes,
                available_bytes: free_bytes.saturating_sub(state.news.unbacked_bytes.0),
                free_inodes: None,
                inodes: state
                    .news
                    .inodes
                    .saturating_add_signed(changes().map(|changes| changes.inodes).sum()),
            }
        }))
    }
}
