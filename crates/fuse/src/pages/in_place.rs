//! The node's own changes to a file's contents. Each is first tried on the file alone, which nearly always will do.
//!
//! If it would touch a page that the twin has, it is made in pieces (`node/ops/in_place.rs`). Such a page is changed by a
//! write to the twin, which comes back to us and is made in the file. So each byte changes once in the page, and a
//! store that follows can't be undone. Only whole pages that lose all their contents are dropped.
//!
//! A `write` must be atomic. So the file gets all of it first, and the twin's pages follow (`node/kernel_cache/uncopied.rs`).

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use shoal_format::Ino;
use shoal_format::limits::MAX_FILE_SIZE;
use shoal_node::{Attr, Change, Error, InPlace, Node, Place, Reader, Result, Side, Writer, Written};

use super::EVERYTHING;
use super::pinned::{Host, Late, Obstacle, OwnRead};
use crate::ops::Mounted;
use crate::warden::Lease;

/// A read's answer waits so often for a drop to end, before it takes that file's lock to be sure.
const DROP_NAPS: u32 = 20;
const DROP_NAP: Duration = Duration::from_millis(1);

fn page_size() -> u64 {
    rustix::param::page_size() as u64
}

fn zeros(bytes: &Range<u64>) -> Bytes {
    vec![0; (bytes.end - bytes.start) as usize].into()
}

/// A change that is being made in place.
struct Changing<'a> {
    mounted: &'a Mounted,
    ino: Ino,
    held: InPlace,
}

impl Changing<'_> {
    /// What lies beyond the file's end stays in the twin alone.
    async fn put_in_twin(&self, offset: u64, data: Bytes) -> Result<()> {
        let Mounted { node, twins, held, .. } = self.mounted;
        let (twin, lent) =
            twins.of_file(self.ino).and_then(|it| Some((it.file()?, it))).ok_or(Error::Stale)?;
        // Or `sendfile` could give the old bytes after a load has given the new.
        node.drop_tail((self.ino, Side::Visible), offset).await;
        let write = move || {
            lent.is_being_written.store(true, SeqCst);
            let written = twin.get().and_then(|twin| twin.write_all_at(&data, offset));
            lent.is_being_written.store(false, SeqCst);
            written
        };
        let written = node.env().blocking(write).await;
        // That can make a page, and the warden may have passed already.
        if written.is_err() || Lease::is_closed(node) {
            node.drop_tail((self.ino, Side::Twin), offset).await;
        }
        OptionFuture::from(held.last()).await;
        written.map_err(|error| match error.raw_os_error() {
            Some(libc::ENOSPC) => Error::NoSpace,
            Some(libc::EAGAIN) => Error::Mapped,
            _ => Error::StoreLost(Error::Stale.into()),
        })
    }

    /// These bytes lie within the file.
    async fn zero(&self, mut bytes: Range<u64>) -> Result<()> {
        while !bytes.is_empty() {
            let given = self.held.first_given(bytes.clone()).unwrap_or(bytes.end..bytes.end);
            if given.start == bytes.start {
                self.put_in_twin(given.start, zeros(&given)).await?;
                bytes.start = given.end;
                continue;
            }
            match self.held.node.punch_hole(self.ino, bytes.start, given.start - bytes.start).await {
                // A fault has come in between.
                Err(Error::Mapped) => {}
                changed => bytes.start = changed.map(|_| given.start)?,
            }
        }
        Ok(())
    }

    /// What the twin has of the last page of a file of this size, beyond its end.
    fn tail(&self, size: u64) -> Option<Range<u64>> {
        self.held.first_given(size..size.next_multiple_of(page_size()))
    }

    async fn zero_tail(&self, size: u64) -> Result<()> {
        let Some(tail) = self.tail(size) else { return Ok(()) };
        self.put_in_twin(tail.start, zeros(&tail)).await
    }

    /// For a change that may put zeros behind the file, and then `data` at `offset`. The twin gets them first, where they are nobody's yet.
    async fn grow<T, F: Future<Output = Result<T>>>(
        &self,
        (offset, data): (u64, &[u8]),
        in_file: impl Fn() -> F,
    ) -> Result<T> {
        loop {
            if let Some(tail) = self.tail(self.held.size) {
                let mut bytes = vec![0; (offset.min(tail.end) - tail.start) as usize];
                bytes.extend(data.iter().take(page_size() as usize));
                bytes.resize((tail.end - tail.start) as usize, 0);
                self.held.expect_copy(tail.clone());
                self.put_in_twin(tail.start, bytes.into()).await?;
            }
            match in_file().await {
                // Its lock has gone and come back, and the file is no longer as it was.
                Err(Error::Mapped) if self.tail(self.held.size).is_none() || !self.held.is_at_old_end() => {
                    return Err(Error::Mapped);
                }
                Err(Error::Mapped) => {}
                Err(error) => return self.zero_tail(self.held.size).await.and(Err(error)),
                grown => return grown,
            }
        }
    }

    async fn extend(&self, end: u64, writer: Writer) -> Result<()> {
        let extend = || self.held.node.extend(self.ino, end, writer);
        if end > self.held.size { self.grow((end, &[]), extend).await } else { extend().await }
    }

    /// Comes before the file changes beneath these pages, or after it has been cut off before them.
    async fn clear(&self, pages: Range<u64>) {
        self.held.clear(pages).await;
        OptionFuture::from(self.mounted.held.last()).await;
    }

    async fn drop_held(&self, pages: Range<u64>) {
        self.held.drop_held(pages).await;
        OptionFuture::from(self.mounted.held.last()).await;
    }

    async fn merge(&self, late: Vec<Late>) -> Result<()> {
        let (Mounted { node, twins, pins, .. }, ino, mut in_twin) = (self.mounted, self.ino, Vec::new());
        let first = late.iter().map(|late| late.offset).min().unwrap_or(0);
        self.held.hold_faults(0..MAX_FILE_SIZE);
        for late in late.into_iter().filter(|late| late.offset < self.held.size) {
            let page = late.offset..late.offset + page_size();
            if node.may_have_stores(ino) && self.held.first_given(page.clone()).is_some() {
                in_twin.push(late);
                continue;
            }
            self.drop_held(page).await;
            let mut page =
                node.read_parts(ino, late.offset, page_size() as usize, Reader::Merge).await?.concat();
            pins.discard_if_overwritten(ino, std::slice::from_ref(&late));
            if late.merge_into(&mut page) {
                self.held.node.write_once(ino, Place::At(late.offset), page.into(), false).await?;
            }
            // Before any fault, after which a program could put the old bytes back.
            late.note_merged();
        }
        self.held.hold_faults(0..0);
        if let Some(twin) = twins.of_file(ino).and_then(|lent| lent.file()).filter(|_| !in_twin.is_empty()) {
            pins.discard_if_overwritten(ino, &in_twin);
            pins.store(twin, &in_twin, false).await?;
            in_twin.iter().for_each(|late| _ = late.note_merged());
            self.mounted.collect_stores(ino, first..u64::MAX).await;
        }
        node.drop_tail((ino, Side::Visible), first).await;
        Ok(())
    }

    /// Whatever fails here is left to the file's next merge.
    async fn merge_all(self) {
        let late = self.mounted.pins.find_late(self.ino, EVERYTHING).await;
        if !late.is_empty() {
            let _ = self.merge(late).await;
        }
    }

    async fn write(&self, place: Place, data: &Bytes, writer: Writer) -> Result<Option<Written>> {
        let (node, ino, size) = (&self.held.node, self.ino, self.held.size);
        let offset = match place {
            Place::At(offset) if offset < size => offset,
            _ => {
                let Some(offset) = place.offset(size, data.len())? else { return Ok(None) };
                let write = || node.write_once(ino, place, data.clone(), writer);
                return self.grow((offset, data), write).await;
            }
        };
        let beyond = data.get((size - offset) as usize..).unwrap_or_default();
        self.held.expect_write(offset, data.slice(..data.len() - beyond.len())).await?;
        let write = || node.write_once(ino, Place::BeneathTwin(offset), data.clone(), writer);
        let written =
            if beyond.is_empty() { write().await? } else { self.grow((size, beyond), write).await? };
        while let Some((offset, part)) = self.held.next_to_copy() {
            // The write is made all the same. Pages that can't be given it are dropped.
            if self.put_in_twin(offset, part).await.is_err() {
                break;
            }
        }
        Ok(written)
    }

    async fn punch(&self, bytes: Range<u64>, extend: bool, writer: Writer) -> Result<()> {
        let (node, ino, size) = (&self.held.node, self.ino, self.held.size);
        node.punch_step(ino, 0..0, false, writer).await?;
        let first = bytes.start.next_multiple_of(page_size()).min(bytes.end);
        let whole = first..(bytes.end / page_size() * page_size()).max(first);
        for edge in [bytes.start..whole.start, whole.end..bytes.end] {
            self.zero(edge.start..edge.end.min(size)).await?;
        }
        self.clear(whole.clone()).await;
        node.punch_hole(ino, whole.start, whole.end - whole.start).await?;
        if extend && bytes.end > size { self.extend(bytes.end, writer).await } else { Ok(()) }
    }

    async fn truncate<F: Future<Output = Result<Attr>>>(
        &self,
        size: u64,
        set: impl Fn(Node) -> F,
    ) -> Result<Attr> {
        let in_file = || set(self.held.node.clone());
        if size > self.held.size {
            return self.grow((size, &[]), in_file).await;
        }
        let attr = in_file().await?;
        self.mounted.pins.truncated(self.ino, size);
        self.clear(size.next_multiple_of(page_size())..MAX_FILE_SIZE).await;
        self.zero_tail(size).await.map(|()| attr)
    }
}

impl Mounted {
    async fn begin_in_place(&self, ino: Ino, change: Change) -> Result<Changing<'_>> {
        Ok(Changing { mounted: self, ino, held: self.node.begin_in_place(ino, change).await? })
    }

    /// `outcome` is that of the change on the file alone.
    async fn or_in_place<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        mut outcome: Result<T>,
        (ino, change): (Ino, Change),
        in_place: impl Fn(Changing<'a>) -> F,
    ) -> Result<T> {
        while matches!(outcome, Err(Error::Mapped)) {
            outcome = Box::pin(async { in_place(self.begin_in_place(ino, change).await?).await }).await;
        }
        outcome
    }

    /// As [`shoal_node::Node::write_once`].
    pub async fn write_once<'a>(
        &'a self,
        thread: u32,
        ino: Ino,
        place: Place,
        data: Bytes,
        writer: Writer,
    ) -> Result<Option<Written>> {
        let writing = self.node.write_once(ino, place, data.clone(), writer);
        let (written, data) =
            (crate::dispatch::fatal_signals::unless_killed(self.node.env(), thread, writing).await, &data);
        let in_place = |it: Changing<'a>| async move { it.write(place, data, writer).await };
        self.or_in_place(written, (ino, Change::Write(data.len() as u64)), in_place).await
    }

    /// With `extend`, it also makes the file reach the range's end.
    pub async fn punch<'a>(
        &'a self,
        ino: Ino,
        bytes: Range<u64>,
        extend: bool,
        writer: Writer,
    ) -> Result<()> {
        let mut next = Some(bytes.start);
        while let Some(from) = next {
            let stepped = self.node.punch_step(ino, from..bytes.end, extend, writer).await;
            let in_place = |it: Changing<'a>| async move {
                it.punch(from..bytes.end, extend, writer).await.map(|()| None)
            };
            next = self.or_in_place(stepped, (ino, Change::Other), in_place).await?;
        }
        Ok(())
    }

    /// As [`shoal_node::Node::allocate`].
    pub async fn make_room<'a>(
        &'a self,
        ino: Ino,
        offset: u64,
        len: u64,
        extend: bool,
        writer: Writer,
    ) -> Result<()> {
        let allocated = self.node.allocate(ino, offset, len, extend, writer).await;
        let in_place = |it: Changing<'a>| async move { it.extend(offset + len, writer).await };
        self.or_in_place(allocated, (ino, Change::Other), in_place).await
    }

    /// `set` sets a file's attributes, among which may be a `size`, through the node that it is given.
    pub async fn resize_by<'a, F: Future<Output = Result<Attr>>>(
        &'a self,
        ino: Ino,
        size: Option<u64>,
        set: impl Fn(Node) -> F,
    ) -> Result<Attr> {
        let (Some(size), set) = (size, &set) else { return set(self.node.clone()).await };
        let in_place = |it: Changing<'a>| async move { it.truncate(size, set).await };
        self.or_in_place(set(self.node.clone()).await, (ino, Change::Truncation), in_place).await
    }

    /// For `MADV_REMOVE`. The kernel clears the twin's pages itself afterwards, and nothing can be put into them until then.
    pub async fn remove_pages(&self, ino: Ino, bytes: Range<u64>) -> Result<()> {
        OptionFuture::from(self.held.last()).await;
        self.node.punch_beneath_twin(ino, bytes).await
    }

    async fn merge(&self, ino: Ino, late: Vec<Late>) -> Result<()> {
        self.begin_in_place(ino, Change::Merge).await?.merge(late).await
    }

    /// Has `send` answer a direct read. If that may fill pages that have left their twins, nobody can use those files until it has been merged.
    pub async fn land(&self, read: OwnRead, send: impl FnOnce()) {
        // `None` for a file that can't be changed. They are taken in order, as on every node.
        let (mut held, mut naps) = (BTreeMap::<Ino, Option<Changing>>::new(), 0);
        loop {
            let obstacle = match read.clear_to_answer(|ino| held.contains_key(&ino)) {
                Ok(_answering) => break send(),
                Err(obstacle) => obstacle,
            };
            match obstacle {
                Obstacle::Drop(_) if naps < DROP_NAPS && held.is_empty() => {
                    naps += 1;
                    self.node.env().sleep(DROP_NAP).await;
                }
                Obstacle::Drop(ino) | Obstacle::Watch(ino) => {
                    let later = Vec::from_iter(held.split_off(&ino).into_keys());
                    for ino in [ino].into_iter().chain(later) {
                        held.insert(ino, Box::pin(self.hold_watched(&read, ino)).await.ok());
                    }
                }
            }
        }
        drop(read);
        for changing in held.into_values().flatten() {
            Box::pin(changing.merge_all()).await;
        }
    }

    async fn hold_watched(&self, read: &OwnRead, ino: Ino) -> Result<Changing<'_>> {
        let changing = self.begin_in_place(ino, Change::Merge).await?;
        changing.held.hold_faults(0..MAX_FILE_SIZE);
        for bytes in read.watched(ino) {
            changing.drop_held(bytes).await;
        }
        self.pins.discard_overwritten(ino).await;
        Ok(changing)
    }
}

/// The mount, as `pinned` needs it.
pub struct Merger(pub Arc<OnceLock<Weak<Mounted>>>);

impl Host for Merger {
    fn merge(&self, ino: Ino, late: Vec<Late>) -> BoxFuture<'static, Result<()>> {
        let mounted = self.0.get().and_then(Weak::upgrade);
        let merging = async move {
            match mounted.ok_or(Error::Left)?.merge(ino, late).await {
                Err(Error::Stale) => Ok(()),
                merged => merged,
            }
        };
        merging.boxed()
    }

    fn lose_sight(&self, ino: Ino) {
        self.0.get().and_then(Weak::upgrade).inspect(|mounted| mounted.held.losses.lose_sight(ino));
    }

    fn lose(&self, ino: Ino, why: Error) {
        if let Some(mounted) = self.0.get().and_then(Weak::upgrade) {
            mounted.node.note_lost_store(ino, &why);
            mounted.held.losses.note(&why);
        }
    }
}
