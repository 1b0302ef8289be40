//! Applies the calls in a ring. They come from a program that may be broken or hostile.
//!
//! They are copied out first, and each is judged by our own record of what the ring was lent. The first that
//! fails closes the ring. One that passes and still can't be applied is our own bug, and a lost change.

use std::sync::atomic::Ordering::Release;

use bytes::Bytes;
use shoal_env::Mark;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key, Timestamp};
use shoal_ring::{Call, Gate, RING_WORDS, Record};
use smallvec::SmallVec;
use tracing::{error, warn};

use super::LeasedFile;
use crate::ops::{File, rename, reserved_names, vacancy};
use crate::state::{Core, Ending, State};
use crate::txn::{Step, Txn};
use crate::{Error, New, Owner, Rename};

/// Calls in a row on one file, which make one transaction. So a small file costs no more than through the library.
struct Batch<'a> {
    slot: usize,
    before: shoal_ring::File,
    records: SmallVec<[Record<'a>; 8]>,
}

impl Batch<'_> {
    /// A transaction can't read back a sector that it has written, and a name must be seen to be vacant.
    fn can_take(&self, next: &Record) -> bool {
        let has = |is: fn(&Call) -> bool| self.records.iter().any(|record| is(&record.call));
        next.slot == self.slot
            && !has(|call| matches!(call, Call::Rename { .. }))
            && match next.call {
                Call::Create { .. } | Call::Rename { .. } => false,
                Call::Write { .. } => !has(|call| matches!(call, Call::Write { .. })),
                _ => true,
            }
    }
}

impl State {
    /// Applies what a ring holds before `gate`.
    pub(super) fn drain(&mut self, at: usize, gate: Gate) {
        let ring = &mut self.rings.all[at];
        let words = gate.words_after(ring.head);
        let Some(core) = self.core.upgrade().filter(|_| words > 0 && self.ending.is_none()) else { return };
        let began = self.env.now();
        let copy = Record::copy_out(&ring.shared, ring.head, if words <= RING_WORDS { words } else { 1 });
        ring.head = gate.position();
        ring.shared.head.store(ring.head, Release);

        // A program can't choose a file's time of change.
        let (latest, earliest) = (self.env.wall_time().0 as i64, ring.opened);
        let (mut rest, mut batch) = (&copy[..], None::<Batch>);
        let is_sound = loop {
            if rest.is_empty() {
                break true;
            }
            let Some(record) = Record::read(&mut rest) else { break false };
            let record = Record { time: record.time.max(earliest).min(latest), ..record };
            if let Some(full) = batch.take_if(|batch| !batch.can_take(&record)) {
                self.apply_batch(&core, at, full);
            }
            let Some(before) = self.judge(at, &record) else { break false };
            let empty = || Batch { slot: record.slot, before, records: SmallVec::new() };
            batch.get_or_insert_with(empty).records.push(record);
        };
        batch.into_iter().for_each(|batch| self.apply_batch(&core, at, batch));
        self.rings.rested = self.rings.rested.max(began) + 2 * (self.env.now() - began);
        if !is_sound && self.ending.is_none() {
            warn!(
                event = "ring_refused",
                "a program's ring held a call that it had no lease for, and was closed"
            );
            self.env.mark(Mark::RingRefused);
            self.close_ring(at);
        }
    }

    /// Charges a call to its ring if it is allowed, and gives its file as that was before.
    fn judge(&mut self, at: usize, Record { slot, time, call }: &Record) -> Option<shoal_ring::File> {
        let ring = &mut self.rings.all[at];
        let mut terms = None;
        if let Call::Create { lease, name, .. } | Call::Rename { lease, name } = *call {
            let lease = ring.names.in_slot(lease).filter(|it| it.terms.cover(name))?;
            let dir = Ino(lease.terms.dir);
            let is_vacant = matches!(self.items.get(&Key::entry(dir, name)), Ok(None));
            (is_vacant && !reserved_names(dir).contains(&name)).then_some(())?;
            (lease.used, lease.looks, terms) = (self.env.now(), 0, Some(&lease.terms));
        }
        if let Call::Create { name, mode, .. } = *call {
            let (file, cost) = shoal_ring::File::new(terms?, ring.inos.start.0, name, mode, *time)?;
            ring.spent = Some(ring.spent.plus(cost)).filter(|spent| spent.is_within(ring.limit))?;
            ring.inos.start = ring.inos.start.next();
            let new = Box::new(LeasedFile { file, is_leased: true, is_open: false, is_carried: false });
            if let Some(old) = ring.files[*slot].replace(new).filter(|old| old.is_open) {
                self.close(Ino(old.file.ino));
            }
            return Some(file);
        }
        let leased = ring.files[*slot].as_mut().filter(|file| file.is_leased)?;
        let (before, mut after) = (leased.file, leased.file);
        terms.is_none_or(|terms| terms.dir == before.dir && terms.cover(before.name.get())).then_some(())?;
        let cost = after.apply(call, *time, self.settings.inline_data_bytes)?;
        ring.spent = Some(ring.spent.plus(cost)).filter(|spent| spent.is_within(ring.limit))?;
        leased.file = after;
        Some(before)
    }

    fn apply_batch(&mut self, core: &Core, at: usize, Batch { slot, before, records }: Batch) {
        let Some(after) = self.rings.all[at].files[slot].as_ref().map(|leased| leased.file) else { return };
        self.env.marks().add(Mark::RingCall, records.len() as u64);
        let (ino, time) = (Ino(before.ino), Timestamp(records[0].time.into()));
        if let Err(why) = self.transact_leased(core, ino, time, |txn| apply(txn, &before, &after, &records)) {
            error!(?ino, %why, "a call that came through a ring can't be applied; this is a bug");
            self.end(Ending::Failed(Error::Lost));
        }
    }
}

fn apply(txn: &mut Txn, before: &shoal_ring::File, after: &shoal_ring::File, records: &[Record]) -> Step<()> {
    let dir = Ino(before.dir);
    let mut file = match records[0].call {
        Call::Rename { name, .. } => {
            return rename(txn, (dir, before.name.get()), (dir, name), Rename::NoReplace);
        }
        Call::Create { name, .. } => {
            let (mut parent, key) = vacancy(txn, dir, name)?;
            let new = New { owner: Owner { uid: before.uid, gid: before.gid }, ..New::file(before.mode) };
            let file = File::make(txn, &parent, name, &new)?;
            parent.stamp(txn, 0)?;
            txn.put(key, &file.entry())?;
            file
        }
        _ => File::load(txn, Ino(before.ino), Intent::Write)?,
    };
    for record in records {
        match record.call {
            Call::Write { offset, data } => file.write(txn, offset, &Bytes::copy_from_slice(data))?,
            Call::SetXattr { name, value } => file.put_xattr(txn, name, Some(value))?,
            _ => {}
        }
    }
    (file.mode, file.uid, file.gid) = (after.mode, after.uid, after.gid);
    [file.atime, file.mtime, file.ctime] =
        [after.atime, after.mtime, after.ctime].map(|it| Timestamp(it.into()));
    debug_assert_eq!((file.size, file.stored_attr().bytes_used), (after.size, after.blocks() * 512));
    file.store(txn)
}
