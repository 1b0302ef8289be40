//! Keeps a file from growing while the kernel clears its pages beyond a size that it has been given.
//!
//! Any answer with attributes can change the kernel's size. Its caller takes that in at once, but may be held up for any time
//! before it clears the pages beyond. What had been appended and read by then would become zeros to `sendfile`.
//!
//! Nothing says when a program's thread is through. So **only a look of our own changes the kernel's size.** An answer to a program
//! has the size that the kernel surely has (`coherence/size/certain`), or comes after such a look, which makes the kernel disregard it.
//!
//! If the file is open for reading, the look's answer is read under the file's lock, and until its thread is through, no node
//! makes the file longer. Reads of pages use the lock meanwhile, so the thread has nothing else to wait for.
//! Otherwise the look is *unguarded*, and it is an `open` for reading that waits for it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Attr, Error, FileType, Reader, Result, Side};

use super::clearing_threads::{Clearing, Look, Stage};
use crate::caller::identity::Asker;
use crate::ops::Mounted;
use crate::reentry::open_inode::Target;
use crate::{caller, reentry};

const NAP: Duration = Duration::from_micros(250);
/// How long a program waits for our look. Without root that may need a directory's lock which the program holds.
const LONGEST_LOOK: Duration = Duration::from_millis(100);
/// How long a truncation waits for one.
const LONGEST_CLEARING: Duration = Duration::from_millis(500);
/// The kernel disregards a look that crosses a change.
const LOOKS: usize = 3;

/// The unguarded looks, and some that are through.
pub type Unguarded = Mutex<Vec<(Ino, Weak<()>)>>;

impl Mounted {
    /// Comes last before a lookup's or a look's answer, and gives what that is to be.
    pub async fn before_showing(&self, thread: u32, attr: Attr) -> (Attr, Option<Clearing>) {
        if !self.may_clear_now(thread, &attr) {
            return (attr, None);
        }
        let showing = async {
            if !reentry::is_calling(thread) {
                self.overtake(thread, &attr).await;
                return (attr, None);
            }
            // With a turn there is nothing to save, and a look that is slow may be disregarded.
            // Without root, or if the file may have left the kernel, finding out could take a lookup like this one.
            let may_ask = reentry::can_look()
                && !self.node.has_turn(attr.ino)
                && self.has_readers(attr.ino)
                && self.needs_exclusive(&attr);
            if may_ask && self.kept_size(attr.ino).await == Some(attr.size) {
                return (attr, None);
            }
            self.guard(thread, attr).await
        };
        Box::pin(showing).await
    }

    /// The same, for a lookup. A call that changes a name needs no size, and has a directory's lock which our look may need.
    pub async fn before_entry(&self, thread: u32, attr: Attr) -> (Attr, Option<Clearing>) {
        if !reentry::can_look()
            && self.may_clear_now(thread, &attr)
            && !reentry::is_calling(thread)
            && self.node.env().blocking(move || caller::changes_a_name(thread)).await
        {
            self.revoker.drop_attributes(attr.ino);
            return (attr, None);
        }
        self.before_showing(thread, attr).await
    }

    /// [`Self::get_mode`], and then the same.
    pub async fn show_attr(&self, asker: Asker, ino: Ino) -> Result<(Attr, Option<Clearing>)> {
        let getting = crate::dispatch::fatal_signals::unless_killed(
            self.node.env(),
            asker.thread,
            self.get_mode(asker, ino),
        );
        let attr = reentry::unless_given_up(asker.thread, getting).await?;
        if !self.may_clear(asker.thread, &attr) {
            return Ok((attr, None));
        } else if reentry::is_calling(asker.thread) {
            return Ok(self.before_showing(asker.thread, attr).await);
        }
        let kept = match self.node.awaits_looks(ino) {
            true => None,
            false => Box::pin(self.overtake(asker.thread, &attr)).await,
        };
        // During a truncation, an allocation or a copy the kernel takes in no size, and `stat` shows no more than the one
        // that it has. If the file is open for reading, it was given the new one before that could be read (`untold`).
        if !self.has_readers(ino) && kept.map_or_else(|| self.may_lack(&attr), |kept| kept < attr.size) {
            Box::pin(self.node.force_size(ino)).await;
        }
        // If our look brought a newer mode, the kernel goes by that. The first reading would hide it from the node.
        Ok((Box::pin(self.get_mode(asker, ino)).await?, None))
    }

    /// Whether the kernel may take the file to be shorter, as far as is known without a look.
    fn may_lack(&self, attr: &Attr) -> bool {
        self.revoker.setters.is_on_its_way(attr.ino) || self.kept_sizes.may_be_below(attr.ino, attr.size)
    }

    /// Makes the kernel disregard the answer that `thread` is waiting for. Gives the kernel's size, if that was seen.
    async fn overtake(&self, thread: u32, &Attr { ino, size, .. }: &Attr) -> Option<u64> {
        self.outwait_overdue_looks(ino, size).await;
        // Programs could otherwise keep appends out for ever.
        self.node.outwait_clearings(ino).await;
        let kept = self.look_first(thread, ino).await;
        if kept.is_none() {
            self.revoker.drop_attributes(ino);
        }
        kept
    }

    /// A look that lost the file's lock before that grew to `size` makes reads of pages fail ([`Self::read_uncleared`]). So no program
    /// is shown the size until the look is through. One that has slept for a lease may be waiting for that very program.
    async fn outwait_overdue_looks(&self, ino: Ino, size: u64) {
        let (node, env) = (&self.node, self.node.env());
        let mut slept = Duration::ZERO;
        while let looks = self.clearers.overdue(ino, size)
            && !looks.is_empty()
            && slept < node.lease().1
            && !node.awaits_looks(ino)
        {
            let is_at_work = env.blocking(|| looks.into_iter().any(Look::is_at_work)).await;
            // Naps are counted, since the clock also runs while we are paused.
            slept = if is_at_work { Duration::ZERO } else { slept + 16 * NAP };
            env.sleep(16 * NAP).await;
        }
    }

    /// [`Self::before_showing`], for an answer that the kernel never disregards. If the file is closed, its `open` waits for that (`coherence/attrs/late_replies`).
    pub(crate) async fn before_setting(&self, thread: u32, attr: Attr) -> (Attr, Option<Clearing>) {
        if !self.may_clear(thread, &attr) || !self.has_readers(attr.ino) {
            return (attr, None);
        }
        let (attr, clearing) = Box::pin(self.guard(thread, attr)).await;
        if !reentry::is_calling(thread) && self.may_clear(thread, &attr) {
            Box::pin(self.look_first(thread, attr.ino)).await;
        }
        (attr, clearing)
    }

    /// Comes before a truncation. After that a read of the last page waits for its answer, and a look that sleeps at that page would
    /// have to give its lock up (`coherence/size/clearing_threads`). The kernel disregards further looks, so a read that needs one holds this up for its whole time.
    pub(crate) async fn let_looks_finish(&self, ino: Ino) {
        let _ = self.node.env().timeout(LONGEST_CLEARING, self.node.outwait_clearings(ino)).await;
    }

    /// Comes after a handle for reading has been made, and before it is given.
    pub(crate) async fn outwait_unguarded(&self, ino: Ino) {
        let looks =
            Vec::from_iter(self.unguarded.lock().iter().filter(|it| it.0 == ino).map(|it| it.1.clone()));
        while looks.iter().any(|look| look.strong_count() > 0) {
            self.node.env().sleep(NAP).await;
        }
    }

    /// Reads pages, but gives no data that a look may yet clear. There is none unless that has lost the file's lock.
    /// If it sleeps at a page the read fails: it can't go on before the answer, and would clear the page after it.
    /// A call that has moved earlier pages then gives their count.
    pub(crate) async fn read_uncleared(
        &self,
        thread: u32,
        ino: Ino,
        offset: u64,
        len: usize,
    ) -> Result<Vec<Bytes>> {
        let (env, mut stages) = (self.node.env(), Vec::new());
        loop {
            let parts = self.node.read_parts(ino, offset, len, Reader::Cache).await?;
            let mut looks = self.clearers.threatening(ino, offset, &parts);
            looks.retain(|look| !stages.contains(&(*look, Stage::Through)));
            if looks.is_empty() {
                return Ok(parts);
            } else if looks.iter().any(|look| stages.contains(&(*look, Stage::AtPage))) {
                // A program takes `EAGAIN` for a full socket, and may wait for ever. The kernel's NFS server retries only after that.
                let is_kernel = env.blocking(move || caller::is_kernels(thread)).await;
                return Err(if is_kernel { Error::Retry } else { Error::Interrupted });
            }
            let looks = self.clearers.looks_at(ino);
            let finding = async {
                env.sleep(4 * NAP).await;
                stages = env.blocking(|| Vec::from_iter(looks.into_iter().map(|it| (it, it.stage())))).await;
            };
            self.node
                .before_reading_pages((ino, Side::Visible), offset..offset + len as u64, Box::pin(finding))
                .await;
        }
    }

    /// The kernel disregards the answer if its size changes from now on, or a truncation is under way.
    fn may_clear_now(&self, thread: u32, attr: &Attr) -> bool {
        self.may_clear(thread, attr) && !self.node.awaits_looks(attr.ino)
    }

    fn may_clear(&self, thread: u32, attr: &Attr) -> bool {
        attr.file_type == FileType::Regular
            && (!self.is_sure(thread, attr)
                || self.kept_sizes.may_be_endless(attr.ino, self.warden.lapses())
                || !self.clearers.overdue(attr.ino, attr.size).is_empty())
    }

    fn is_sure(&self, thread: u32, attr: &Attr) -> bool {
        let is_sure = self.kept_sizes.with_sure(attr.ino, |sure| {
            sure.note_caller(thread);
            sure.is(attr.size)
        });
        is_sure != Some(false)
    }

    /// After an outage every node looks at all its open files. They mustn't queue for the exclusive locks of those that they share.
    /// Otherwise a read of pages may need that lock, if only to lower the size.
    pub(crate) fn needs_exclusive(&self, attr: &Attr) -> bool {
        !self.is_sure(0, attr)
    }

    fn has_readers(&self, ino: Ino) -> bool {
        self.revoker.open_files.has_readers(ino)
    }

    /// Gives the kernel's size, once it has taken in something that is newer than the request of `thread`.
    /// A look during a call that resizes the file passes for that too, if the kernel's size is the smaller.
    async fn look_first(&self, thread: u32, ino: Ino) -> Option<u64> {
        let (env, lapses) = (self.node.env(), self.warden.lapses());
        let target = Target { ino, entrance: self.revoker.entrance.clone(), thread };
        for _ in 0..LOOKS {
            let changes = self.kept_sizes.with_sure(ino, |sure| sure.changes());
            let (target, setters) = (target.clone(), self.revoker.setters.clone());
            let look = move || {
                // A setter's answer could otherwise be taken in afterwards.
                if setters.is_on_its_way(ino) {
                    setters.wait_for(ino);
                }
                target.look_at_size()
            };
            let looking = env.timeout(LONGEST_LOOK, env.blocking(look));
            let Ok(Some((found, kept))) = looking.await else { break };
            if found == kept {
                if let (Some(changes), Some(lapses)) = (changes, lapses) {
                    self.kept_sizes.confirm(ino, kept, changes, lapses);
                }
                return Some(kept);
            }
        }
        None
    }

    async fn guard(&self, thread: u32, attr: Attr) -> (Attr, Option<Clearing>) {
        let ino = attr.ino;
        let clearing = |kept, listed| Some(self.clearers.begin(&self.node, ino, thread, kept, listed));
        {
            // Under the mutex, so that an `open` finds this look if this look doesn't find its handle.
            let mut unguarded = self.unguarded.lock();
            if !self.has_readers(attr.ino) {
                let place = Arc::new(());
                unguarded.retain(|(_, look)| look.strong_count() > 0);
                unguarded.push((ino, Arc::downgrade(&place)));
                return (attr, clearing(Box::new(place), None));
            }
        }
        let Ok((kept, lock)) = self.node.begin_clearing(ino, self.needs_exclusive(&attr)).await else {
            return (attr, None);
        };
        let listed = reentry::is_calling(thread)
            .then(|| self.clearers.list(&self.revoker.open_files, ino, thread, kept.size));
        // The rights have been vetted already (`modes`).
        let Attr { mode, uid, gid, .. } = attr;
        (Attr { mode, uid, gid, ..kept }, clearing(Box::new(lock), listed))
    }
}
