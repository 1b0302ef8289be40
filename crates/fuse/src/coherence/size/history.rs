//! Every size that the kernel may have taken a file to have, when the call that we are answering began.
//!
//! FUSE sends an `RWF_APPEND` as a plain write at the kernel's idea of the size. After an asynchronous write
//! fails, it sends a plain truncation to that size. So a write or truncation at any *other* offset is what it
//! seems, and only one at such a size can be in doubt (`coherence/size/eof.rs`).
//!
//! The list is complete, because the kernel gets sizes only from us, and we note each before we send it.
//! A size is struck off only by these facts about Linux's `fs/fuse`:
//!
//! - Writes, truncations and other changes of a file hold its inode's lock, so they reach us one at a time.
//!   An append reads the size under that lock.
//! - One that ends at an offset raises the size to that at least. A `SETATTR` sets it to our answer.
//! - Either of those, and any revocation, makes the kernel disregard the answers to requests that began earlier.
//!   The exceptions are `LINK`, which holds the inode's lock too, and `CREATE`, which we list apart.

use std::collections::HashMap;

use fuser::FileHandle;
use parking_lot::Mutex;
use shoal_format::Ino;
use smallvec::{SmallVec, smallvec};

use super::certain::SureSize;
use crate::coherence::open_files::ENDLESS;

/// With more sizes than this, all that lie between them are in doubt too.
const MOST_LISTED: usize = 16;

/// Ranges of sizes, each with its least and greatest.
#[derive(Default)]
struct Sizes(SmallVec<[(u64, u64); 1]>);

impl Sizes {
    fn contains(&self, size: u64) -> bool {
        self.0.iter().any(|(least, most)| (*least..=*most).contains(&size))
    }

    fn add(&mut self, (least, most): (u64, u64)) {
        if least != most || !self.contains(least) {
            self.0.push((least, most));
        }
        if self.0.len() > MOST_LISTED {
            self.0 = self.0.drain(..).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).into_iter().collect();
        }
    }

    fn raised_to(self, floor: u64) -> impl Iterator<Item = (u64, u64)> {
        self.0.into_iter().map(move |(least, most)| (least.max(floor), most.max(floor)))
    }
}

#[derive(Default)]
struct File {
    sizes: Sizes,
    /// Those that a [`Recount`] hopes to strike off.
    former: Option<Box<Sizes>>,
    /// The kernel's size is being measured while writes go on, so `sizes` lacks the one that they raise.
    is_being_measured: bool,
    /// From answers to `CREATE` for a file that may have been there already, until their handles are used.
    created: Vec<(FileHandle, u64)>,
    /// Those that are being forced on the kernel. They may land after anything that would strike them off.
    coming: Vec<u64>,
    /// The greatest that has been forced on it since attributes were last about to be set.
    forced: u64,
    /// A long write comes in pieces, and the kernel raises the size only after the last. This may be yet to come.
    last_end: u64,
    /// Handles that can write, and how many there have ever been.
    writers: u32,
    opens: u32,
    /// How many sizes have been sent in answers.
    offers: u64,
    /// `None` until its first answer.
    sure: Option<SureSize>,
    /// The warden's lapses, from when that last held for a file that it could make endless.
    lapses: Option<u64>,
}

/// Of the regular files that the kernel has.
#[derive(Default)]
pub struct KeptSizes(Mutex<HashMap<Ino, File, foldhash::fast::FixedState>>);

/// How a [`Recount`] ended.
pub enum Found {
    Exactly(u64),
    AtLeast(u64),
}

/// An attempt to find out the kernel's size. It needs a revocation of the attributes, after it began and before the finding.
pub struct Recount {
    ino: Ino,
    opens: u32,
}

/// See [`KeptSizes::expect`].
pub struct Coming<'a>(&'a KeptSizes, Ino, u64);

impl Drop for Coming<'_> {
    fn drop(&mut self) {
        let Coming(kept, ino, size) = *self;
        kept.change(ino, |file| {
            file.coming.iter().position(|coming| *coming == size).map(|at| file.coming.swap_remove(at));
            file.sizes.add((size, size));
        });
        kept.with_sure(ino, |sure| sure.landed(size));
    }
}

impl KeptSizes {
    pub fn may_be(&self, ino: Ino, size: u64) -> bool {
        let has = |file: &File| {
            file.sizes.contains(size)
                || file.coming.contains(&size)
                || file.former.as_ref().is_some_and(|former| former.contains(size))
                || file.created.iter().any(|(_, created)| *created == size)
        };
        size == ENDLESS || self.0.lock().get(&ino).is_none_or(has)
    }

    /// The least and the greatest, but for what the warden may have done.
    pub fn bounds(&self, ino: Ino) -> Option<(u64, u64)> {
        let files = self.0.lock();
        let file = files.get(&ino)?;
        let listed = file.sizes.0.iter().chain(file.former.iter().flat_map(|former| &former.0)).copied();
        let single = file.coming.iter().chain(file.created.iter().map(|(_, size)| size));
        listed.chain(single.map(|size| (*size, *size))).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    pub fn may_be_below(&self, ino: Ino, size: u64) -> bool {
        self.bounds(ino).is_some_and(|(least, _)| least < size)
    }

    /// The kernel is about to be sent this size, and may or may not take it in.
    pub fn offer(&self, ino: Ino, size: u64) {
        let files = &mut *self.0.lock();
        let file = files.entry(ino).or_default();
        file.sizes.add((size, size));
        file.offers += 1;
        file.sure.get_or_insert(SureSize::new(size)).offer(size);
    }

    /// `None` if the kernel has had no answer about this file.
    pub fn with_sure<T>(&self, ino: Ino, with: impl FnOnce(&mut SureSize) -> T) -> Option<T> {
        self.0.lock().get_mut(&ino)?.sure.as_mut().map(with)
    }

    /// The file is being opened for reading, so from now on the warden's `lapses` count. They are `None` during one.
    pub fn note_reader(&self, ino: Ino, lapses: Option<u64>) {
        self.0.lock().entry(ino).or_default().lapses.get_or_insert(lapses.unwrap_or(u64::MAX));
    }

    pub fn may_be_endless(&self, ino: Ino, lapses: Option<u64>) -> bool {
        self.0.lock().get(&ino).is_some_and(|file| file.lapses.is_some() && file.lapses != lapses)
    }

    /// [`SureSize::confirm`], for a look that saw no lapse after these.
    pub fn confirm(&self, ino: Ino, size: u64, changes: u64, lapses: u64) {
        self.change(ino, |file| {
            if file.sure.as_mut().is_some_and(|sure| sure.confirm(size, changes)) {
                file.lapses = file.lapses.and(Some(lapses));
            }
        });
    }

    pub fn offers(&self, ino: Ino) -> u64 {
        self.0.lock().get(&ino).map_or(0, |file| file.offers)
    }

    /// After so many `offers` the kernel was forced to `floor`, and since then we have had the inode's lock.
    /// Only a later offer could have lowered its size again.
    pub fn strike_below(&self, ino: Ino, floor: u64, offers: u64) {
        self.change(ino, |file| {
            if file.offers == offers {
                file.created.iter_mut().for_each(|(_, size)| *size = floor.max(*size));
                std::mem::take(&mut file.sizes).raised_to(floor).for_each(|sizes| file.sizes.add(sizes))
            }
        });
    }

    /// The same, for a size that the kernel can't disregard. It may land until the result is dropped.
    pub fn expect(&self, ino: Ino, size: u64) -> Coming<'_> {
        self.change(ino, |file| {
            file.sizes.add((size, size));
            file.coming.push(size);
            file.forced = file.forced.max(size);
        });
        self.with_sure(ino, |sure| sure.expect(size));
        Coming(self, ino, size)
    }

    pub fn begin_setting(&self, ino: Ino) {
        self.change(ino, |file| file.forced = 0);
    }

    pub fn forced(&self, ino: Ino) -> u64 {
        self.0.lock().get(&ino).map_or(0, |file| file.forced)
    }

    /// An offer in the answer to a `CREATE` that may have found the file there.
    pub fn offer_until_used(&self, ino: Ino, size: u64, handle: FileHandle) {
        self.0.lock().entry(ino).or_default().created.push((handle, size));
    }

    /// For the answer to a `SETATTR`, which has waited until those to `CREATE` were in.
    pub fn set(&self, ino: Ino, size: u64) {
        self.change(ino, |file| {
            (file.sizes, file.last_end) = (Sizes(smallvec![(size, size)]), 0);
            file.created.clear();
        });
    }

    /// For the answer to a call that succeeded, and that the kernel takes to have written up to `end`. It has waited likewise.
    pub fn raise(&self, ino: Ino, thread: u32, end: u64) {
        self.with_sure(ino, |sure| sure.begin_write(thread, end));
        self.change(ino, |file| {
            file.last_end = end;
            if file.is_being_measured {
                file.sizes.add((end, end));
            }
            file.created.iter_mut().for_each(|(_, size)| *size = end.max(*size));
            std::mem::take(&mut file.sizes).raised_to(end).for_each(|sizes| file.sizes.add(sizes))
        });
    }

    /// A request has come through this handle, so the answer that made it has been taken in.
    pub fn use_handle(&self, ino: Ino, handle: FileHandle) {
        self.change(ino, |file| {
            for (_, size) in file.created.extract_if(.., |(made, _)| *made == handle) {
                file.sizes.add((size, size));
            }
        });
    }

    /// True if no write can be under way, and there is more than one size to choose from.
    pub fn add_writer(&self, ino: Ino) -> bool {
        let files = &mut *self.0.lock();
        let file = files.entry(ino).or_default();
        (file.writers, file.opens) = (file.writers + 1, file.opens.wrapping_add(1));
        file.writers == 1 && !matches!(file.sizes.0[..], [(least, most)] if least == most)
    }

    pub fn remove_writer(&self, ino: Ino) {
        self.change(ino, |file| {
            file.writers = file.writers.saturating_sub(1);
            file.sure.iter_mut().filter(|_| file.writers == 0).for_each(SureSize::end_write);
        });
    }

    /// Only while no other write or truncation through a handle can be under way: it might have read a size that
    /// is then struck off. That holds while we answer one, and while the first writer's `open` waits.
    pub fn begin_recount(&self, ino: Ino, is_opening: bool) -> Option<Recount> {
        let files = &mut *self.0.lock();
        let file =
            files.get_mut(&ino).filter(|it| it.former.is_none() && (!is_opening || it.writers == 1))?;
        if is_opening {
            file.last_end = 0;
        }
        file.former = Some(Box::new(std::mem::take(&mut file.sizes)));
        Some(Recount { ino, opens: file.opens })
    }

    pub fn end_recount(&self, Recount { ino, opens }: Recount, found: Found) {
        self.change(ino, |file| {
            let (former, last_end) =
                (file.former.take().unwrap_or_default(), std::mem::take(&mut file.last_end));
            match if file.opens == opens { found } else { Found::AtLeast(0) } {
                Found::Exactly(size) => {
                    [size, size.max(last_end)].into_iter().for_each(|it| file.sizes.add((it, it)))
                }
                Found::AtLeast(floor) => former.raised_to(floor).for_each(|sizes| file.sizes.add(sizes)),
            }
        });
    }

    /// A recount while writes may be under way. `take_lock` says whether it has had the inode's lock, so that all earlier
    /// writes are over. `measure` revokes the attributes, and gives the kernel's size.
    pub fn recount_among_writes(
        &self,
        ino: Ino,
        take_lock: impl Fn() -> bool,
        measure: impl FnOnce() -> Option<u64>,
    ) -> bool {
        if self.begin_recount(ino, false).is_none() {
            return false;
        }
        self.change(ino, |file| file.is_being_measured = true);
        let found = take_lock().then(measure).flatten();
        self.change(ino, |file| {
            file.is_being_measured = false;
            found.inspect(|size| file.sizes.add((*size, *size)));
        });
        let is_done = found.is_some() && take_lock();
        self.change(ino, |file| {
            let kept = file.former.take().filter(|_| !is_done).unwrap_or_default();
            kept.0.into_iter().for_each(|sizes| file.sizes.add(sizes));
        });
        is_done
    }

    /// `forget` gives the files that the kernel no longer has. No lookup can offer a size for one meanwhile.
    pub fn forget(&self, forget: impl FnOnce() -> Vec<Ino>) -> Vec<Ino> {
        let mut files = self.0.lock();
        let gone = forget();
        gone.iter().for_each(|ino| _ = files.remove(ino));
        gone
    }

    fn change(&self, ino: Ino, change: impl FnOnce(&mut File)) {
        self.0.lock().get_mut(&ino).map(change);
    }
}
