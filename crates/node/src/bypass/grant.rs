//! Leases a program the names around a file that it is about to make.
//!
//! The locks are fetched as they would be for that file, and the lease takes in no more than is then at hand. Once
//! granted it holds nothing back, so it can't take part in a deadlock.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use shoal_env::Mark;
use shoal_format::key::range;
use shoal_format::limits::MAX_NAME;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key, KeyRange, Kind};
use shoal_ring::{MAX_TAKEN, Maker, Name, Terms, Wish};

use super::asks::{Permit, is_taken};
use super::{NameLease, Ring};
use crate::Caller;
use crate::ops::{ACCESS_ACL, DEFAULT_ACL, File, SET_GID, reserved_names, vacancy};
use crate::txn::{Effect, Step, Txn};

/// In a directory that can't be leased whole, the range goes this many names beyond the new one.
const NAMES_AHEAD: usize = 256;
/// After so many files a program's next name is expected to be vacant.
const PROVEN: u64 = 16;
/// A lease that was used so lately isn't given to another program. Two would otherwise trade it for each file.
const IN_USE: Duration = Duration::from_millis(2);

/// Who is to hold a lease.
#[derive(Clone, PartialEq)]
pub struct Applicant {
    pub maker: Maker,
    /// The supplementary ones.
    pub groups: Vec<u32>,
    pub umask: u16,
}

impl Applicant {
    pub(super) fn may(&self, txn: &mut Txn, access: u16, dir: &File) -> Step<bool> {
        let groups = self.groups.iter().copied().chain([self.maker.gid]).collect();
        let caller = Caller { uid: self.maker.uid, groups, reads_everything: false, ..Caller::ROOT };
        let acl = dir.xattr(txn, ACCESS_ACL)?;
        Ok(self.maker.is_root || caller.may(access, dir, acl.as_deref()))
    }
}

/// A lease that its program doesn't know of yet. First the kernel must drop the directory's attributes.
#[must_use]
pub struct Offer(Wish);

impl Ring {
    /// `None` if there is any doubt. The program then goes on using the mount.
    pub(super) async fn offer(&self, wish: Wish, dir: Ino, name: &[u8], permit: &Permit) -> Option<Offer> {
        let offering = self.node.core.transact(Effect::Reads, |txn| {
            let others = txn.state.rings.all.iter().filter(|ring| ring.id != self.id);
            if others.flat_map(|ring| ring.names.within(dir..=dir)).any(|it| txn.now - it.used < IN_USE) {
                return Ok(None);
            }
            let is_unproven = permit.is_new(wish)
                && txn.state.rings.all.iter().any(|it| it.id == self.id && it.spent.files < PROVEN);
            let Some((lease, taken)) = plan(txn, wish, dir, name, permit, is_unproven)? else {
                return Ok(None);
            };
            let state = &mut *txn.state;
            let Some(at) = state.rings.place_of(self.id) else { return Ok(None) };
            for (other, ring) in state.rings.all.iter_mut().enumerate() {
                // Two rings are read in no order, and the directory's times could then go back.
                let clashes = |old: &NameLease| other != at || range::overlap(&old.keys, &lease.keys);
                ring.end_names(dir..=dir, clashes);
            }
            let ring = &mut state.rings.all[at];
            if let Some(old) = ring.names.in_slot(lease.slot).map(|old| old.keys.start.ino) {
                ring.end_names(old..=old, |old| old.slot == lease.slot);
            }
            if !ring.shared.is_kept() {
                return Ok(None);
            }
            let slot = ring.shared.lease(lease.slot);
            slot.offer(&lease.terms, lease.room);
            ring.shared.has_shared.fetch_or(lease.is_joint.into(), SeqCst);
            taken.into_iter().for_each(|key| slot.take(&key.rest));
            reserved_names(dir).iter().for_each(|name| slot.take(name));
            ring.names.add(lease);
            state.end_loan(dir);
            state.env.mark(Mark::NamesLeased);
            Ok(Some(Offer(wish)))
        });
        offering.await.ok().flatten()
    }

    /// Lets the program use a lease, unless that has ended meanwhile.
    pub fn confirm(&self, Offer(wish): Offer) {
        self.with(|state, at| {
            let ring = &mut state.rings.all[at];
            if let Some(lease) = ring.names.in_slot(wish.slot).filter(|lease| lease.serial == wish.serial) {
                let dir = lease.keys.start.ino;
                ring.shared.lease(wish.slot).serial.store(wish.serial, SeqCst);
                state.lend_steps(at, dir);
            }
        });
    }
}

/// Takes a lock only if it is held and not recalled. An operation that has waited could otherwise pass a recall.
pub(super) fn borrow(txn: &mut Txn, keys: &KeyRange, intent: Intent) -> bool {
    txn.state.locks.use_now(keys, intent, None, txn.now).is_some() && txn.try_lock(keys.clone(), intent)
}

/// Reads every item that a call under the lease will, so that all are in memory. Gives the names that are taken too.
fn plan(
    txn: &mut Txn,
    wish: Wish,
    dir: Ino,
    name: &[u8],
    permit: &Permit,
    is_unproven: bool,
) -> Step<Option<(NameLease, Vec<Key>)>> {
    let applicant @ Applicant { maker, umask, .. } = &permit.applicant;
    // A program that has made few files, and none here, may well be opening an old one.
    let is_old = |txn: &mut Txn| match txn.state.items.get(&Key::entry(dir, name)) {
        Ok(known) => Ok(known.is_some()),
        Err(_) if is_unproven => is_taken(txn, dir, name),
        Err(_) => Ok(false),
    };
    if Name::is_valid(name) && !is_old(txn)? {
        vacancy(txn, dir, name)?;
    }
    if !Name::is_valid(name) || !borrow(txn, &range::body(dir), Intent::Stamp) {
        return Ok(None);
    }
    let parent = File::load_dir(txn, dir, Intent::Stamp)?;
    let has_stamps = if parent.is_joint {
        txn.get(&Key::stamp(dir, txn.state.life().slot)).map(|_| false)?
    } else {
        !txn.scan(&range::kind(dir, Kind::Stamp), 1)?.is_empty()
    };
    // The kernel judged the directory as it was a moment ago.
    // A lease shows names: its bound is one, and its filter tells of the rest. So the maker must be allowed to list them.
    let may = applicant.may(txn, Caller::READ | Caller::WRITE | Caller::SEARCH, &parent)?;
    if !may || parent.is_immutable() || has_stamps || parent.xattr(txn, DEFAULT_ACL)?.is_some() {
        return Ok(None);
    }
    if !txn.state.quotas.lend(parent.label.tree, Some(maker.uid)) {
        return Ok(None);
    }
    // Root can give a file to anybody. So while some user is near a limit, it is lent only what any user is.
    let maker = Maker { is_root: maker.is_root && txn.state.quotas.lend(parent.label.tree, None), ..*maker };
    let Some((keys, taken, room)) = widest_range(txn, &parent, name)? else { return Ok(None) };

    let high = if keys.end.kind == Kind::Entry { &keys.end.rest[..] } else { &[] };
    let gid = if parent.mode & SET_GID != 0 { parent.gid } else { maker.gid };
    let (low, high) = (Name::new(&keys.start.rest), Name::new(high));
    let terms = Terms { dir: dir.0, low, high, maker, gid, umask: umask & 0o777 };
    let (slot, serial, is_joint) = (wish.slot, wish.serial, parent.is_joint);
    Ok(Some((
        NameLease {
            slot,
            serial,
            terms,
            room,
            keys,
            is_joint,
            began: permit.judged,
            used: txn.now,
            looks: 0,
        },
        taken,
    )))
}

/// The whole directory if it is ours and not too large, and otherwise the names that follow `name`.
/// Then those that are taken, and how many its filter should hold.
fn widest_range(txn: &mut Txn, parent: &File, name: &[u8]) -> Step<Option<(KeyRange, Vec<Key>, usize)>> {
    let names_in = |txn: &Txn, keys: &KeyRange, most| -> Step<Vec<Key>> {
        Ok(txn.scan(keys, most)?.into_iter().map(|(key, _)| key).collect())
    };
    let all = range::kind(parent.ino, Kind::Entry);
    if borrow(txn, &all, Intent::Write) {
        let taken = names_in(txn, &all, MAX_TAKEN)?;
        if taken.len() < MAX_TAKEN {
            return Ok(Some((all, taken, MAX_TAKEN)));
        }
    }
    let first = Key::entry(parent.ino, name);
    let Some(lock) = txn.state.locks.at(&first) else { return Ok(None) };
    // A directory that we made, and that others have only visited, is still ours to fill.
    let most = if lock.is_fresh && parent.is_joint { MAX_TAKEN / 2 } else { NAMES_AHEAD };
    let mut keys = first..lock.end.clone().min(all.end);
    if keys.end.rest.len() > MAX_NAME || !borrow(txn, &keys, Intent::Write) {
        return Ok(None);
    }
    let mut taken = names_in(txn, &keys, most)?;
    if taken.len() == most {
        keys.end = taken.pop().expect("there are many");
    }
    let room = taken.len() + if range::is_single(&keys) { 1 } else { most };
    Ok(Some((keys, taken, room)))
}
