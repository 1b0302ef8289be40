//! Keeps a file from growing while the kernel clears its pages beyond a size that it has been given.
//!
//! Any answer with attributes can change the kernel's size. Its caller takes that in at once, but clears the pages beyond it
//! only when it has their locks. What had been appended and read by then would become zeros, and be written back so.
//! So such an answer is read under the exclusive lock, and until its caller is through, no node makes the file longer.
//! Reads of pages use the lock meanwhile, so the caller has nothing else to wait for.

use std::sync::Arc;
use std::time::Duration;

use shoal_env::{Lane, RealHost};
use shoal_format::Ino;
use shoal_node::{Attr, KeptLock, Node};

use super::Mounted;
use crate::reach::Target;
use crate::{callers, outside};

const NAP: Duration = Duration::from_micros(250);
/// For a caller that is hidden, or sleeps at something other than a page. That may be the lock of an append that we hold up.
const BLIND_WAIT: Duration = Duration::from_millis(100);

/// Must be kept until the answer has been sent. Until then its caller sleeps, and would seem to be through.
pub struct Clearing(Option<(Arc<Mounted>, Target, Call, KeptLock)>);

/// The one that is being answered, if it can be seen.
type Call = Option<String>;

impl Mounted {
    /// Comes last before a lookup's or a look's answer, and gives what that is to be.
    pub async fn before_showing(&self, thread: u32, attr: Attr) -> (Attr, Option<Clearing>) {
        // The kernel disregards the answer if its size changes from now on, or a truncation is under way.
        if !self.may_clear(&attr) || self.node.awaits_looks(attr.ino) {
            return (attr, None);
        }
        let showing = async {
            // Our own looks can't wait, since a clearing may be waiting for them. Programs could keep appends out for ever.
            if !outside::is_calling(thread) {
                self.node.outwait_clearings(attr.ino).await;
            } else if self.node.has_turn(attr.ino) || !self.revoker.open_files.has_readers(attr.ino) {
                // With a turn there is nothing to save, and a look that is slow may be disregarded.
                // A closed file may have left the kernel, and then finding out would take a lookup like this one.
                return self.before_setting(thread, attr).await;
            }
            // Without root, finding out could take a lookup like this one.
            let is_harmless = |kept| kept == attr.size || kept < attr.size && !self.may_be_behind(attr.ino);
            if outside::can_look() && self.kept_size(attr.ino).await.is_some_and(is_harmless) {
                return (attr, None);
            }
            self.before_setting(thread, attr).await
        };
        Box::pin(showing).await
    }

    /// The same, for an answer that the kernel never disregards (`setters`).
    pub(super) async fn before_setting(&self, thread: u32, attr: Attr) -> (Attr, Option<Clearing>) {
        if self.may_clear(&attr)
            && let Some(mounted) = self.revoker.mounted.get().and_then(|it| it.upgrade())
            && let call = Box::pin(self.call_of(thread)).await
            && let Ok((kept, lock)) = Box::pin(self.node.begin_clearing(attr.ino)).await
        {
            let target = Target { ino: attr.ino, entrance: self.revoker.entrance.clone(), thread };
            // The rights have been vetted already (`modes`).
            let Attr { mode, uid, gid, .. } = attr;
            return (Attr { mode, uid, gid, ..kept }, Some(Clearing(Some((mounted, target, call, lock)))));
        }
        (attr, None)
    }

    async fn call_of(&self, thread: u32) -> Call {
        // Ours go on to no other call that waits for a page, and a look that is slow may be disregarded.
        if outside::is_calling(thread) {
            return None;
        }
        self.node.env().blocking(move || callers::call_of(thread)).await
    }

    /// A write raises the kernel's size as it returns, which may be after that was last measured.
    /// A file that has been closed counts too, since it can be mapped again before the caller is through.
    fn may_clear(&self, &Attr { ino, size, .. }: &Attr) -> bool {
        let may_differ = |(least, most)| most > size || least < size && self.may_be_behind(ino);
        self.kept_sizes.has_had_pages(ino)
            && (!self.node.may_give_tail(ino, size) || self.kept_sizes.bounds(ino).is_some_and(may_differ))
    }

    /// An answer that raises the kernel's size clears the pages beyond it too. While pages are in use none does, since the
    /// kernel is told of a larger size before anything shows it (`node/locks/untold.rs`).
    fn may_be_behind(&self, ino: Ino) -> bool {
        !self.revoker.page_readers.has_any(ino)
    }
}

impl Drop for Clearing {
    fn drop(&mut self) {
        let Some((mounted, target, call, lock)) = self.0.take() else { return };
        let (node, Target { ino, thread, .. }) = (mounted.node.clone(), &target);
        let (ino, thread, is_ours) = (*ino, *thread, outside::is_calling(*thread));
        node.env().clone().detach(Lane::Prompt, async move {
            let waiting = move || {
                wait_until_through(&node, ino, thread, call, is_ours);
                drop(lock)
            };
            mounted.node.env().blocking(waiting).await;
            // Otherwise every later answer would take the lock too. Reads of pages measure as well, so these mustn't pile up.
            if !is_ours
                && !outside::can_look()
                && mounted.revoker.page_readers.has_any(ino)
                && let Some(_alone) = mounted.measuring_after_clearing.try_lock()
            {
                mounted.measure_size(target, 0).await;
            }
        });
    }
}

/// It blocks, for a lease at most. It gives up for a truncation here that waits for other nodes' looks: those need the lock,
/// and the page that `thread` waits for may need that truncation.
fn wait_until_through(node: &Node, ino: Ino, thread: u32, call: Call, is_ours: bool) {
    let (until, mut last_at_work) = (RealHost::now() + node.lease().1, RealHost::now());
    let is_of_use = || RealHost::now() < until && !node.awaits_looks(ino);
    while is_of_use() && RealHost::now() - last_at_work < BLIND_WAIT {
        // A program's next call may wait for a page too, whose read waits for a call that we hold up. Or it may never sleep again.
        if callers::is_idle(thread)
            || call.as_ref().is_some_and(|call| callers::has_left(thread, call))
            || thread != 0 && !is_ours && callers::wait_until_it_has_run(thread, is_of_use)
        {
            return;
        }
        if callers::is_runnable(thread) || callers::is_at_page(thread) {
            last_at_work = RealHost::now();
        }
        std::thread::sleep(NAP);
    }
}
