//! Reading a file's contents.
//!
//! The pointers are taken under the lock, and the sectors read afterwards without it. If one has been
//! freed and reused meanwhile, its checksum says so and the read starts again.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use shoal_disk::Error::Mismatch;
use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::limits::{SECTOR, SPAN_SECTORS};
use shoal_format::lock::Intent;
use shoal_format::status::FileSector;
use shoal_format::{Ino, Ptr};

use super::File;
use crate::kernel_cache::{BusyPages, PageUse, Side};
use crate::prefetch::around::Area;
use crate::prefetch::readahead::{Wanted, stretches};
use crate::state::{Core, State};
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

/// For so many heartbeats the fault of a small file on a full volume waits for merging to give room back.
const ROOM_TRIES: u32 = 8;
/// And so often, a 64th of a heartbeat apart, it looks whether other pages have gone. Its own caller may have them pinned.
const CREDIT_TRIES: u32 = 64 * 60;

static HOLE: [u8; SECTOR as usize] = [0; SECTOR as usize];

/// Whom a read is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    Program,
    /// A merge of late bytes, which a fault may be waiting for. It waits for no more than a fault does.
    Merge,
    /// The visible file's cache, which keeps the pages until they are revoked.
    Cache,
    /// Likewise its twin's. None of the pages, which have this size, may lie wholly beyond the end.
    /// `may_store` says that they are asked for through a handle that could be mapped for writing.
    /// After [`Error::TextBusy`] it is for [`Node::outwait_program`].
    Twin {
        page: u64,
        may_store: bool,
    },
}

/// What a read found under the lock.
#[derive(Default)]
struct Plan {
    ino: Ino,
    bytes: Range<u64>,
    is_whole_file: bool,
    /// Where it is, if it is worth keeping in the cache.
    area: Option<Area>,
    /// Those that hold `bytes`.
    sectors: Vec<Bytes>,
    /// What is still to be read, and the places in `sectors` where it goes.
    missing: Vec<Ptr>,
    places: Vec<usize>,
    ahead: Vec<Ptr>,
    is_sweep: bool,
}

impl Plan {
    fn answer(mut self) -> Vec<Bytes> {
        if let Some(last) = self.sectors.last_mut() {
            last.truncate(((self.bytes.end - 1) % SECTOR + 1) as usize);
            self.sectors[0] = self.sectors[0].slice((self.bytes.start % SECTOR) as usize..);
        }
        self.sectors
    }
}

/// Calls `visit` with each stored sector among `numbers`.
pub fn each_sector(txn: &Txn, file: &File, numbers: Range<u64>, mut visit: impl FnMut(u64, Ptr)) -> Step<()> {
    if file.sectors == 0 || numbers.is_empty() {
        return Ok(());
    }
    for index in numbers.start / SPAN_SECTORS..numbers.end.div_ceil(SPAN_SECTORS) {
        for (number, ptr) in (index * SPAN_SECTORS..).zip(file.span(txn, index)?.0) {
            if let Some(ptr) = ptr.filter(|_| numbers.contains(&number)) {
                visit(number, ptr);
            }
        }
    }
    Ok(())
}

/// The numbers of the sectors that a write to `bytes` could add to the file.
fn holes_within(txn: &Txn, file: &File, bytes: &Range<u64>) -> Step<Vec<u64>> {
    let numbers = bytes.start / SECTOR..bytes.end.div_ceil(SECTOR);
    let mut holes = BTreeSet::from_iter(numbers.clone());
    each_sector(txn, file, numbers, |number, _| _ = holes.remove(&number))?;
    // What is in the inode would move to the first.
    holes.extend((!file.inline.is_empty()).then_some(0));
    Ok(Vec::from_iter(holes))
}

impl Core {
    /// `None` if a sector doesn't match, which is an error only the second time: `suspect` remembers.
    /// By then the caller has looked again under the lock, and found the pointer still current.
    pub async fn read_sectors(&self, ptrs: &[Ptr], suspect: &mut Option<Ptr>) -> Result<Option<Vec<Bytes>>> {
        match self.volume.read_sectors(ptrs).await {
            Ok(sectors) => Ok(Some(sectors)),
            Err(Mismatch(ptr)) => match suspect.filter(|earlier| ptrs.contains(earlier)) {
                Some(damaged) if damaged == ptr || self.volume.read_sectors(&[damaged]).await.is_err() => {
                    Err(Mismatch(damaged).into())
                }
                _ => {
                    *suspect = Some(ptr);
                    Ok(None)
                }
            },
            Err(error) => Err(error.into()),
        }
    }

    fn plan_read(&self, txn: &mut Txn, ino: Ino, read: &Range<u64>, ahead: &Wanted) -> Step<Plan> {
        let file = File::load(txn, ino, Intent::Pass)?;
        file.check_regular()?;
        let bytes = read.start..read.end.min(file.size);
        if bytes.is_empty() {
            return Ok(Plan::default());
        }
        let numbers = bytes.start / SECTOR..bytes.end.div_ceil(SECTOR);
        let sectors = vec![Bytes::from_static(&HOLE); (numbers.end - numbers.start) as usize];
        let is_cached = self.sectors.is_for(read.end - read.start, file.size);
        let area = is_cached.then(|| Area::of(ino, bytes.start, file.size));
        let mut plan =
            Plan { ino, is_whole_file: bytes == (0..file.size), area, bytes, sectors, ..Plan::default() };
        if numbers.start == 0 && !file.inline.is_empty() {
            let mut first = file.inline.to_vec();
            first.resize(plan.bytes.end.min(SECTOR) as usize, 0);
            plan.sectors[0] = first.into();
        }
        file.each_offline_sector(txn, numbers.clone(), |number, sector| {
            plan.sectors[(number - numbers.start) as usize] = sector
        })?;
        let at_hand =
            |ptr: Ptr| txn.state.items.unwritten(ptr.addr).cloned().or_else(|| self.sectors.get(ptr));
        each_sector(txn, &file, numbers.clone(), |number, ptr| {
            let place = (number - numbers.start) as usize;
            if let Some(sector) = at_hand(ptr) {
                plan.sectors[place] = sector;
            } else {
                plan.missing.push(ptr);
                plan.places.push(place);
            }
        })?;
        let is_lacking = |ptr: &Ptr| txn.state.items.unwritten(ptr.addr).is_none() && !self.sectors.has(*ptr);
        plan.is_sweep = ahead.is_sweep;
        for bytes in &ahead.bytes {
            let later = bytes.start.div_ceil(SECTOR)..bytes.end.min(file.size).div_ceil(SECTOR);
            each_sector(txn, &file, later, |_, ptr| plan.ahead.extend(Some(ptr).filter(is_lacking)))?;
        }
        Ok(plan)
    }

    /// Also says whether that took until `due`. From then on the pages count as being read again, or a
    /// revocation would stay stuck at them, and never reach those behind.
    async fn fetch_pages<T: Send>(
        &self,
        ino: Ino,
        read: &Range<u64>,
        due: Option<(Side, Instant)>,
        turns: &mut Vec<BusyPages>,
        fetching: impl Future<Output = T> + Send,
    ) -> (T, bool) {
        let mut fetching = std::pin::pin!(fetching);
        let Some((side, due)) = due else { return (fetching.await, false) };
        if let Ok(fetched) = self.env.timeout(due - self.env.now(), &mut fetching).await {
            return (fetched, self.env.now() >= due);
        }
        let _pages = self.use_pages(ino, PageUse::Reading(side, read.clone()));
        turns.clear();
        (fetching.await, true)
    }

    /// As [`Core::read_sectors`], but with what was read ahead. It reads further ahead meanwhile.
    async fn read_planned(&self, plan: &Plan, suspect: &mut Option<Ptr>) -> Result<Option<Vec<Bytes>>> {
        let is_miss = plan.missing.first().is_some_and(|ptr| !self.ahead.is_fetching(ptr));
        let fetch_more = || {
            if plan.is_sweep {
                self.ahead.fetch_into_cache(plan.ahead.clone());
            } else {
                self.ahead.fetch(&plan.ahead);
            }
            if let Some(area) = plan.area.filter(|area| is_miss && self.ahead.misses.count(*area)) {
                let mut around = self.with(|state| area.sectors(&state.items));
                around.retain(|ptr| !plan.missing.contains(ptr));
                self.ahead.fetch_into_cache(around);
            }
            if plan.is_whole_file {
                stretches(&plan.missing).for_each(|stretch| self.ahead.after_file(stretch));
            }
        };
        let reading = async {
            let mut sectors = Vec::with_capacity(plan.missing.len());
            while let some = self.ahead.take(&plan.missing[sectors.len()..]).await
                && !some.is_empty()
            {
                sectors.extend(some);
            }
            let rest = self.read_sectors(&plan.missing[sectors.len()..], suspect).await;
            if let Err(Error::Disk(Mismatch(ptr))) = rest
                && let Some(at) = plan.missing.iter().position(|missing| *missing == ptr)
            {
                let number = plan.bytes.start / SECTOR + plan.places[at] as u64;
                self.damaged_data.note(FileSector { ino: plan.ino, number, ptr });
            }
            Ok(rest?.map(|rest| sectors.into_iter().chain(rest).collect()))
        };
        // In this order, so that what is wanted now is first in the queue.
        futures::future::join(reading, async { fetch_more() }).await.0
    }
}

impl Node {
    /// Up to `len` bytes; fewer only at the end of the file.
    pub async fn read(&self, ino: Ino, offset: u64, len: usize) -> Result<Bytes> {
        let mut parts = self.read_parts(ino, offset, len, Reader::Program).await?;
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    /// The same, in parts that haven't been copied.
    ///
    /// The kernel can't drop a page before we have filled it, and a recall goes round one that takes long. So
    /// pages that the disk was slow to give are looked at again under the lock, or anybody could read them stale.
    pub async fn read_parts(&self, ino: Ino, offset: u64, len: usize, reader: Reader) -> Result<Vec<Bytes>> {
        let (side, may_store) = match reader {
            Reader::Program | Reader::Merge => (None, false),
            Reader::Cache => (Some(Side::Visible), false),
            Reader::Twin { may_store, .. } => (Some(Side::Twin), may_store),
        };
        let (core, read) = (&self.core, offset..offset.saturating_add(len as u64));
        let mut ahead = core.ahead.after(ino, read.clone());
        let (mut suspect, mut late, mut claim) = (None, None, None);
        let (mut is_refused, mut naps, mut tries) = (false, 0, 0);
        loop {
            let (mut due, mut turns, mut is_in_inode) = (None, Vec::new(), false);
            let mut lacks_watch_key = false;
            let mut pages = side.map(|side| core.use_pages(ino, PageUse::Reading(side, read.clone())));
            let planning = core.transact(Effect::Reads, |txn| {
                txn.fills_pages = reader != Reader::Program;
                if txn.fills_pages {
                    // One instruction may touch several pages, and must have them all in one turn.
                    txn.join_turn(ino);
                }
                let is_exclusive = side.is_some_and(|side| txn.state.promises.needs_exclusive(ino, side));
                if is_exclusive {
                    if txn.state.promises.pages.are_closed {
                        return Err(Error::Left.into());
                    }
                    txn.lock(range::body(ino), Intent::Write)?;
                    lacks_watch_key = !txn.begin_watching(ino);
                    if lacks_watch_key {
                        return Ok(None);
                    }
                }
                let plan = core.plan_read(txn, ino, &read, &ahead)?;
                if txn.fills_pages {
                    txn.look_for_missed_writes(ino);
                }
                if matches!(reader, Reader::Twin { page, .. } if plan.bytes.end.next_multiple_of(page) < read.end) {
                    return Err(Error::PastEnd.into());
                }
                if let (Some(pages), Some(side)) = (&mut pages, side) {
                    if !txn.state.admits_pages((ino, side), &read, &mut claim) {
                        return Ok(None);
                    }
                    if is_exclusive {
                        let file = File::load(txn, ino, Intent::Pass)?;
                        file.check_not_running(txn)?;
                        file.prepare_for_write_back(txn, &read)?;
                        is_in_inode = file.fits_inode(txn.state, file.size);
                        let holes = holes_within(txn, &file, &plan.bytes)?;
                        match txn.state.set_aside_for_pages(ino, &plan.bytes, &holes) {
                            Err(_) if is_in_inode && (is_refused || txn.state.news.room.adding == 0) => {
                                if !txn.state.give_on_credit(ino, may_store) {
                                    return Err(Error::NoSpace.into());
                                }
                            }
                            set_aside => set_aside?,
                        }
                    }
                    pages.end(txn.state);
                    let has_waited = txn.has_waited_for_lock();
                    turns = txn.state.promise_pages((ino, side), &read, has_waited);
                    due = Some((side, txn.state.lease_until.min(core.env.now() + core.settings.lease / 4)));
                }
                Ok(Some(plan))
            });
            let mut plan = match (planning.await, std::mem::take(&mut ahead).bytes.is_empty()) {
                // Damage that nobody asked for must not fail the read.
                (Err(Error::Disk(_)), false) => continue,
                // No sector is to be had, but credit may come back (`space/credit.rs`).
                (Err(Error::NoSpace), _) if is_in_inode && tries < ROOM_TRIES && naps < CREDIT_TRIES => {
                    if !std::mem::replace(&mut is_refused, true) {
                        continue;
                    }
                    if core.with(|state| state.recall_credit(may_store)) {
                        naps += 1;
                        core.env.sleep(core.settings.heartbeat / 64).await;
                    } else {
                        tries += 1;
                        Box::pin(core.sync()).await?;
                        core.env.sleep(core.settings.heartbeat).await;
                    }
                    continue;
                }
                (Err(error), _) => return Err(error),
                (Ok(Some(plan)), _) => plan,
                (Ok(None), _) if lacks_watch_key => {
                    Box::pin(core.take_watch_key(ino)).await?;
                    continue;
                }
                (Ok(None), _) => {
                    // Revocations go round these pages meanwhile, since their own file's may be the one awaited.
                    let admits = |state: &mut State| {
                        side.is_none_or(|side| state.admits_pages((ino, side), &read, &mut claim))
                    };
                    Box::pin(core.poll_until(admits)).await?;
                    continue;
                }
            };
            let sectors = match late.take() {
                Some((ptrs, sectors)) if ptrs == plan.missing => sectors,
                _ => {
                    let due = due.filter(|_| !plan.missing.is_empty());
                    let fetching = core.read_planned(&plan, &mut suspect);
                    let (fetched, is_late) = core.fetch_pages(ino, &read, due, &mut turns, fetching).await;
                    let Some(sectors) = fetched? else { continue };
                    if is_late {
                        late = Some((plan.missing, sectors));
                        continue;
                    }
                    sectors
                }
            };
            turns.into_iter().for_each(BusyPages::end_soon);
            for ((&place, &ptr), sector) in plan.places.iter().zip(&plan.missing).zip(sectors) {
                if plan.area.is_some() || place + 1 == plan.sectors.len() {
                    core.sectors.keep(ptr, &sector);
                }
                plan.sectors[place] = sector;
            }
            core.env.mark(shoal_env::Mark::FileRead);
            core.env.marks().add(shoal_env::Mark::FileBytesRead, plan.bytes.end - plan.bytes.start);
            return Ok(plan.answer());
        }
    }
}
