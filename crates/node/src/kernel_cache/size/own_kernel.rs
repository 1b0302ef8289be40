//! Our own kernel learns of a new size only when the writer has its answer and next runs, and we seldom hear when that is.
//! So it is told like a follower's, but only if the file is open for reading here, and the size is about to be shown (`untold`).

use std::collections::BTreeMap;

use futures::FutureExt;
use shoal_env::Lane;
use shoal_format::key::range;
use shoal_format::limits::{MAX_FILE_SIZE, SECTOR};
use shoal_format::{Ino, KeyRange};

use crate::Node;
use crate::kernel_cache::Side;
use crate::state::State;

/// The files that we have made longer since it was last told. We hold them exclusively.
#[derive(Default)]
pub struct OwnKernel(BTreeMap<Ino, Behind>);

struct Behind {
    size: u64,
    /// The old end, if the kernel may have that page, filled up with zeros (`tails`).
    tail: Option<u64>,
    /// The thread that is getting the answer. Its next call shows that the kernel has the size.
    writer: Option<u32>,
    is_dropping: bool,
    is_raising: bool,
}

impl OwnKernel {
    /// For when the last handle has gone, and so every write has returned.
    pub fn closed(&mut self, ino: Ino) {
        self.0.remove(&ino);
    }

    pub(crate) fn let_go(&mut self, keys: &KeyRange) {
        self.0
            .extract_if(keys.start.ino..=keys.end.ino, |ino, _| range::overlap(keys, &range::body(*ino)))
            .for_each(drop);
    }
}

impl State {
    /// The kernel resizes a file for one call at a time, and has taken in the last.
    pub(crate) fn resize_own(&mut self, ino: Ino, from: u64, to: u64) {
        if to < from {
            self.own_kernel.0.remove(&ino);
        } else if self.promises.is_attached() {
            let tail = (!from.is_multiple_of(SECTOR)).then_some(from);
            self.own_kernel
                .0
                .insert(ino, Behind { size: to, tail, writer: None, is_dropping: false, is_raising: false });
        }
    }

    pub(crate) fn is_behind_here(&self, ino: Ino) -> bool {
        self.own_kernel.0.contains_key(&ino)
            && self.promises.cache().is_some_and(|cache| cache.has_readers(ino))
    }

    pub(crate) fn behind_here(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = Ino> {
        let inos = self.own_kernel.0.range(keys.start.ino..=keys.end.ino).map(|(ino, _)| *ino);
        inos.filter(|ino| self.is_behind_here(*ino))
    }

    /// Takes the next step, unless it is under way. Neither step waits for a read of pages that is waiting itself.
    pub(crate) fn tell_own_kernel(&mut self, ino: Ino) {
        let has_pages = self.promises.has_pages(ino, Side::Visible);
        let (Some(behind), Some(cache)) = (self.own_kernel.0.get_mut(&ino), self.promises.cache()) else {
            return;
        };
        let (size, tail) = (behind.size, behind.tail.filter(|_| has_pages));
        let step = match tail {
            _ if behind.is_raising => return,
            Some(_) if behind.is_dropping => return,
            Some(from) => {
                behind.is_dropping = true;
                let core = self.core.upgrade().expect("its state is in use");
                async move { core.drop_pages((ino, Side::Visible), from..MAX_FILE_SIZE).await }.boxed()
            }
            None => {
                behind.is_raising = true;
                // An answer to a `CREATE` that was taken in afterwards would lower it again.
                let settling = cache.settle(vec![ino]);
                let raising = self.raise_size(ino, size);
                settling.then(|()| raising).boxed()
            }
        };
        let done = move |state: &mut State| {
            match state.own_kernel.0.get_mut(&ino).filter(|behind| behind.size == size) {
                Some(behind) if tail.is_some() && behind.is_dropping => behind.tail = None,
                Some(behind) if tail.is_none() && behind.is_raising => _ = state.own_kernel.0.remove(&ino),
                _ => {}
            }
            state.note_told(ino);
        };
        let core = self.core.clone();
        self.env.detach(Lane::Prompt, async move {
            step.await;
            if let Some(core) = core.upgrade() {
                core.with(done)
            }
        });
    }
}

impl Node {
    /// A write by this thread has succeeded, and is about to be answered.
    pub fn note_writer(&self, ino: Ino, thread: u32) {
        self.core.with(|state| state.own_kernel.0.get_mut(&ino).map(|behind| behind.writer = Some(thread)));
    }

    /// This thread is in a call other than a write. That spares a program that reads back what it appends.
    pub fn note_caller(&self, ino: Ino, thread: u32) {
        self.core.with(|state| {
            if state.own_kernel.0.get(&ino).is_some_and(|behind| behind.writer == Some(thread)) {
                state.own_kernel.0.remove(&ino);
            }
        });
    }
}
