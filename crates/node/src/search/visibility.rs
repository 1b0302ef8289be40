//! Who can find a file, as far as the cache shows. A change that may narrow that must be committed ([`order`](super::order)).

use shoal_format::inode::Inode;
use shoal_format::pieces::{self, PIECE_BYTES};
use shoal_format::{Ino, Key};

use super::order::MOST_CLIMBED;
use crate::ops::ACCESS_ACL;
use crate::state::State;

/// Who may read a file's tags, or list and enter a directory.
pub enum Audience {
    Everybody,
    Some {
        owner: (u32, u32),
        bits: u16,
        acl: Option<Vec<u8>>,
    },
    /// It may have an ACL that isn't cached.
    Unknown,
}

impl Audience {
    pub fn of(state: &State, ino: Ino, inode: &Inode) -> Self {
        let acl = match inode.xattrs.get(ACCESS_ACL) {
            None if inode.spilled_names > 0 => state.spilled_acl(ino),
            inline => Some(inline.map(<[u8]>::to_vec)),
        };
        let all = if inode.is_dir() { 0o555 } else { 0o444 };
        match (inode.mode & all, acl) {
            (_, None) => Self::Unknown,
            (bits, Some(None)) if bits == all => Self::Everybody,
            (bits, Some(acl)) => Self::Some { owner: (inode.uid, inode.gid), bits, acl },
        }
    }

    pub fn surely_includes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Everybody, _) => true,
            (Self::Some { owner, bits, acl }, Self::Some { owner: former, bits: had, acl: former_acl }) => {
                owner == former && acl == former_acl && had & !bits == 0
            }
            _ => false,
        }
    }
}

impl State {
    /// `None` unless all of it is cached.
    fn spilled_acl(&self, ino: Ino) -> Option<Option<Vec<u8>>> {
        let Some(first) = self.items.get(&Key::xattr(ino, ACCESS_ACL)).ok()? else { return Some(None) };
        let mut acl = first.to_vec();
        if acl.len() == PIECE_BYTES {
            let later = self.items.scan(&pieces::later_range(ino, ACCESS_ACL), usize::MAX).ok()?;
            later.iter().for_each(|(_, piece)| acl.extend_from_slice(piece));
        }
        Some(Some(acl))
    }

    /// Whether somebody who stands in `other`, and can list it, may be unable to find a file in `dir`.
    /// The way leads up to the first directory that is above both, and down from there.
    ///
    /// If the cache doesn't tell, this gives the directories that it lacks.
    pub(super) fn may_be_more_closed(&self, dir: Ino, other: Ino) -> Result<bool, Vec<Ino>> {
        let [down, up] = [dir, other].map(|start| Vec::from_iter(self.ancestry(start).take(MOST_CLIMBED)));
        let place = |dir: Ino| up.iter().position(|(passed, _)| *passed == dir);
        let Some((depth, height)) = down.iter().enumerate().find_map(|(at, it)| Some((at, place(it.0)?)))
        else {
            return Err(down.iter().chain(&up).filter(|(_, inode)| inode.is_none()).map(|it| it.0).collect());
        };
        let way = Vec::from_iter(up[..=height].iter().chain(&down[..depth]).map(|(dir, inode)| {
            (*dir, inode.as_ref().map_or(Audience::Unknown, |inode| Audience::of(self, *dir, inode)))
        }));
        if way[1..].iter().all(|(_, audience)| audience.surely_includes(&way[0].1)) {
            return Ok(false);
        }
        let lacking =
            Vec::from_iter(way.iter().filter(|it| matches!(it.1, Audience::Unknown)).map(|it| it.0));
        if lacking.is_empty() { Ok(true) } else { Err(lacking) }
    }
}
