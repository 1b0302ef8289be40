//! The one size that the kernel surely has for a file, if we know it. An answer with that size clears no page (`coherence/size/clearing.rs`).
//!
//! It is known from the file's first answer, from a truncation, or from a look of our own. Sending any other size ends that.

use smallvec::SmallVec;

pub struct SureSize {
    /// The latest that was sent, or that the kernel has raised its own to.
    last: u64,
    is_sure: bool,
    /// How often `last` has changed.
    changes: u64,
    /// The thread of the latest write, and where that ends. The kernel raises its size only when that thread next runs.
    write: Option<(u32, u64)>,
    /// Those that are being forced on the kernel.
    coming: SmallVec<[u64; 1]>,
}

impl SureSize {
    /// For a file that the kernel doesn't have yet.
    pub fn new(size: u64) -> Self {
        Self { last: size, is_sure: true, changes: 0, write: None, coming: SmallVec::new() }
    }

    pub fn is(&self, size: u64) -> bool {
        self.is_sure && self.stays_at(size)
    }

    fn stays_at(&self, size: u64) -> bool {
        self.last == size && self.coming.iter().copied().chain(self.write.map(|it| it.1)).all(|it| it <= size)
    }

    /// The kernel may or may not take it in.
    pub fn offer(&mut self, size: u64) {
        if size != self.last {
            (self.last, self.is_sure, self.changes) = (size, false, self.changes + 1);
        }
    }

    /// The kernel takes in no other answer before it has this one. If it `may_hide` that size from `stat` until then, a look must tell.
    pub fn truncate(&mut self, size: u64, may_hide: bool) {
        self.offer(size);
        self.write = None;
        self.is_sure = !may_hide && self.stays_at(size);
    }

    fn raise(&mut self, size: u64) {
        if size > self.last {
            (self.last, self.changes) = (size, self.changes + 1);
        }
    }

    /// Writes reach us one at a time, so the one before has returned, unless this is a further piece of it.
    pub fn begin_write(&mut self, thread: u32, end: u64) {
        self.end_write();
        self.write = Some((thread, end));
    }

    pub fn end_write(&mut self) {
        if let Some((_, end)) = self.write.take() {
            self.raise(end);
        }
    }

    /// This thread is in a call other than a write. Those that we can't see are all 0.
    pub fn note_caller(&mut self, thread: u32) {
        if thread != 0 && self.write.is_some_and(|(writer, _)| writer == thread) {
            self.end_write();
        }
    }

    pub fn expect(&mut self, size: u64) {
        self.coming.push(size);
    }

    pub fn landed(&mut self, size: u64) {
        self.coming.iter().position(|it| *it == size).map(|at| self.coming.swap_remove(at));
        self.raise(size);
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// A look that began after so many `changes` has left the kernel with `size`. Its own answer may have been one more.
    pub fn confirm(&mut self, size: u64, changes: u64) -> bool {
        let is_confirmed = self.changes <= changes + 1 && self.stays_at(size);
        self.is_sure |= is_confirmed;
        is_confirmed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_is_sure_only_while_nothing_else_may_land() {
        let mut sure = SureSize::new(10);
        sure.begin_write(7, 20);
        assert!(!sure.is(10) && !sure.is(20));
        sure.note_caller(7);
        assert!(sure.is(20));
        sure.expect(30);
        assert!(!sure.is(20) && !sure.is(30));
        sure.landed(30);
        assert!(sure.is(30));

        let before = sure.changes();
        sure.offer(5);
        assert!(!sure.is(5) && !sure.is(30));
        assert!(sure.confirm(5, before) && sure.is(5));
        [6, 5].into_iter().for_each(|size| sure.offer(size));
        assert!(!sure.confirm(5, before + 1) && !sure.is(5));
    }
}
