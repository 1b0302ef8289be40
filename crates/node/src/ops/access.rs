//! POSIX access control lists, and who may read what.
//!
//! An ACL is kept as the attribute that Linux passes: a version (`u32`, 2), then for each entry its
//! class (`u16`), permissions (`u16`) and id (`u32`), all little-endian. Three of its entries mirror
//! the mode's three triplets, and the two are changed together.

use std::ops::Range;

pub use shoal_format::inode::ACCESS_ACL;
use shoal_format::inode::Inode;

use super::File;
use crate::search::Covered;
use crate::txn::{Step, Txn};
use crate::{Error, Node, Result};

pub const DEFAULT_ACL: &[u8] = b"system.posix_acl_default";

const VERSION: [u8; 4] = 2u32.to_le_bytes();
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHER: u16 = 0x20;

pub fn is_acl(name: &[u8]) -> bool {
    name == ACCESS_ACL || name == DEFAULT_ACL
}

/// Whether Linux would take it. An ACL that comes through a kernel needs no such check.
pub fn is_valid_acl(bytes: &[u8]) -> bool {
    let Ok(acl) = Acl::decode(bytes) else { return false };
    let is_named = |rule: &Rule| [USER, GROUP].contains(&rule.class);
    let is_known = |rule: &Rule| match rule.class {
        USER | GROUP => rule.id != u32::MAX && acl.find(MASK).is_some(),
        class => [OWNER, OWNING_GROUP, MASK, OTHER].contains(&class),
    };
    acl.0.iter().all(is_known)
        && acl.0.is_sorted_by(|a, b| a.class < b.class || a.class == b.class && is_named(a))
}

#[derive(Clone, Copy)]
struct Rule {
    class: u16,
    allows: u16,
    id: u32,
}

struct Acl(Vec<Rule>);

impl Acl {
    fn decode(bytes: &[u8]) -> Result<Acl, Error> {
        const BAD: Error = Error::Invalid("a malformed ACL");
        let (rules, []) = bytes.strip_prefix(&VERSION).ok_or(BAD)?.as_chunks::<8>() else { return Err(BAD) };
        let rule = |&[a, b, c, d, ref id @ ..]: &[u8; 8]| Rule {
            class: u16::from_le_bytes([a, b]),
            allows: u16::from_le_bytes([c, d]) & 7,
            id: u32::from_le_bytes(*id),
        };
        let acl = Acl(rules.iter().map(rule).collect());
        let is_whole = [OWNER, OWNING_GROUP, OTHER].iter().all(|class| acl.find(*class).is_some());
        if is_whole { Ok(acl) } else { Err(BAD) }
    }

    fn encode(&self) -> Vec<u8> {
        let bytes = |rule: &Rule| {
            [&rule.class.to_le_bytes()[..], &rule.allows.to_le_bytes(), &rule.id.to_le_bytes()].concat()
        };
        VERSION.into_iter().chain(self.0.iter().flat_map(bytes)).collect()
    }

    fn find(&self, class: u16) -> Option<&Rule> {
        self.0.iter().find(|rule| rule.class == class)
    }

    /// The permission bits that give nobody more than these rules do. Anybody whom they name may be in the file's group, or not.
    fn safe_mode(&self, owner: u32) -> u16 {
        let mask = self.find(MASK).map_or(7, |rule| rule.allows);
        self.0.iter().fold(0o777, |mode, rule| {
            let masked = rule.allows & mask;
            mode & match rule.class {
                USER if rule.id != owner => 0o700 | masked << 3 | masked,
                OWNING_GROUP => 0o707 | masked << 3,
                GROUP => 0o770 | masked,
                _ => 0o777,
            }
        })
    }

    /// The permissions that some named user or group lacks.
    fn denied_by_name(&self, owner: u32) -> u16 {
        let named =
            self.0.iter().filter(|rule| rule.class == GROUP || rule.class == USER && rule.id != owner);
        named.fold(0, |denied, rule| denied | !rule.allows & 7)
    }

    /// The rules that mirror the mode, each with its triplet's shift.
    fn mirrors(&mut self) -> impl Iterator<Item = (&mut Rule, u16)> {
        let group = if self.find(MASK).is_some() { MASK } else { OWNING_GROUP };
        self.0.iter_mut().filter_map(move |rule| {
            let shift = [OTHER, group, OWNER].iter().position(|class| *class == rule.class)?;
            Some((rule, 3 * shift as u16))
        })
    }
}

impl Node {
    /// From now on a file with an ACL shows a mode that allows nobody more than the ACL does. It is for a server that
    /// judges by the mode alone, and comes before any file or snapshot is used.
    pub fn fold_acls_into_modes(&self) {
        self.core.with(|state| state.folds_acls = true);
    }
}

impl File {
    /// See [`Node::fold_acls_into_modes`].
    pub fn shown_mode(&self, txn: &Txn) -> Step<u16> {
        let acl = if txn.state.folds_acls { self.xattr(txn, ACCESS_ACL)? } else { None };
        let safe = acl.map_or(0o777, |acl| Acl::decode(&acl).map_or(0o700, |acl| acl.safe_mode(self.uid)));
        Ok(self.mode & (!0o777 | safe))
    }

    /// What to store for a mode that was derived from the [shown one](File::shown_mode). Linux skips an ACL whose mask is
    /// empty, and so its denials. The mask may only have seemed empty, to this call or to an earlier one. So it keeps the
    /// bits that others are given, and without any of those, others gain nothing that the ACL denies to somebody.
    pub fn unfolded(&self, txn: &Txn, mode: u16) -> Step<u16> {
        let (mask, others) = (self.mode & 0o070, mode & 0o007);
        if !txn.state.folds_acls || (mode | self.shown_mode(txn)?) & 0o070 != 0 || others == 0 {
            return Ok(mode);
        }
        let Some(acl) = self.xattr(txn, ACCESS_ACL)? else { return Ok(mode) };
        let kept = mask & others << 3;
        let had = if mask == 0 { self.mode & 0o007 } else { 0 };
        let lifts_a_denial = kept == 0 && others & !had & Acl::decode(&acl)?.denied_by_name(self.uid) != 0;
        if lifts_a_denial { Err(Error::NotPermitted.into()) } else { Ok(mode | kept) }
    }

    pub fn set_acl(&mut self, txn: &mut Txn, name: &[u8], value: Option<&[u8]>) -> Step<()> {
        txn.reshapes = true;
        match value.filter(|value| value.len() > VERSION.len()).map(Acl::decode).transpose()? {
            Some(acl) if name == ACCESS_ACL => self.set_access(txn, acl),
            Some(_) if !self.is_dir() => Err(Error::Invalid("only a directory has a default ACL").into()),
            acl => self.put_xattr(txn, name, acl.map(|acl| acl.encode()).as_deref()),
        }
    }

    fn set_access(&mut self, txn: &mut Txn, mut acl: Acl) -> Step<()> {
        self.mode = acl.mirrors().fold(self.mode & !0o777, |mode, (rule, shift)| mode | rule.allows << shift);
        // One that says no more than the mode isn't kept.
        self.put_xattr(txn, ACCESS_ACL, (acl.0.len() > 3).then(|| acl.encode()).as_deref())
    }

    pub fn chmod(&mut self, txn: &mut Txn, mode: u16) -> Step<()> {
        self.mode = mode;
        let Some(stored) = self.xattr(txn, ACCESS_ACL)? else { return Ok(()) };
        let mut acl = Acl::decode(&stored)?;
        acl.mirrors().for_each(|(rule, shift)| rule.allows = mode >> shift & 7);
        txn.reshapes = true;
        self.set_access(txn, acl)
    }

    /// Narrows a new file's mode by its directory's default ACL, or else by `umask`.
    pub fn inherit_permissions(&mut self, txn: &mut Txn, parent: &File, umask: u16) -> Step<()> {
        let Some(default) = parent.xattr(txn, DEFAULT_ACL)? else {
            self.mode &= !(umask & 0o777);
            return Ok(());
        };
        if self.is_dir() {
            self.put_xattr(txn, DEFAULT_ACL, Some(&default))?;
        }
        let mut acl = Acl::decode(&default)?;
        acl.mirrors().for_each(|(rule, shift)| rule.allows &= self.mode >> shift);
        txn.reshapes = true;
        self.set_access(txn, acl)
    }
}

/// On whose behalf a search runs, or a file is touched.
#[derive(Debug, Clone)]
pub struct Caller {
    pub uid: u32,
    /// The primary group and the supplementary ones.
    pub groups: Vec<u32>,
    /// Whether a capability lets it read any file and search any directory. User 0 has no such right by itself.
    pub reads_everything: bool,
    /// In another user namespace it has that right only over the files of these users and groups.
    pub reads_within: Option<[Vec<Range<u64>>; 2]>,
    pub covered: Covered,
}

impl Caller {
    /// Sees everything.
    pub const ROOT: Caller = Caller {
        uid: 0,
        groups: Vec::new(),
        reads_everything: true,
        reads_within: None,
        covered: Covered::new(),
    };
    pub(crate) const READ: u16 = 4;
    pub(crate) const WRITE: u16 = 2;
    pub(crate) const SEARCH: u16 = 1;

    /// Whether `find` would get into this directory. The kernel is asked for each right by itself.
    pub(crate) fn may_enter(&self, dir: &Inode, acl: Option<&[u8]>) -> bool {
        self.may(Self::READ, dir, acl) && self.may(Self::SEARCH, dir, acl)
    }

    /// Whether this inode's mode and access ACL allow `wanted`, to a caller with no capabilities for the whole mount.
    pub(crate) fn may(&self, wanted: u16, inode: &Inode, acl: Option<&[u8]>) -> bool {
        let grants = |allows: u16| allows & wanted == wanted;
        let has = |all: &[Range<u64>], id: u32| all.iter().any(|ids| ids.contains(&id.into()));
        if let Some([users, groups]) = &self.reads_within
            && has(users, inode.uid)
            && has(groups, inode.gid)
            && grants(if inode.is_dir() { Self::READ | Self::SEARCH } else { Self::READ })
        {
            return true;
        }
        if self.uid == inode.uid {
            return grants(inode.mode >> 6);
        }
        // With an ACL, the group's triplet is its mask. Linux ignores an ACL whose mask is empty.
        let Some(acl) = acl.filter(|_| inode.mode & 0o070 != 0) else {
            return grants(if self.groups.contains(&inode.gid) { inode.mode >> 3 } else { inode.mode });
        };
        let Ok(Acl(rules)) = Acl::decode(acl) else { return false };
        let masked = |rule: &Rule| grants(rule.allows & (inode.mode >> 3));
        if let Some(rule) = rules.iter().find(|rule| rule.class == USER && rule.id == self.uid) {
            return masked(rule);
        }
        let is_ours = |rule: &&Rule| match rule.class {
            OWNING_GROUP => self.groups.contains(&inode.gid),
            class => class == GROUP && self.groups.contains(&rule.id),
        };
        let mut ours = rules.iter().filter(is_ours).peekable();
        if ours.peek().is_some() { ours.any(masked) } else { grants(inode.mode) }
    }
}
