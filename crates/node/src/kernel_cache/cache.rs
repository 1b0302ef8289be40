//! What a node asks of the cache outside it. The mount provides that.

use std::ops::Range;

use futures::future::BoxFuture;
use shoal_format::Ino;

use super::{Revocation, Side};

/// A cache outside the node: the kernel's. No call may block.
pub trait OuterCache: Send {
    /// Something that was promised must go.
    fn revoke(&self, revocation: Revocation);

    /// Drops an inode's attributes, with those that are on their way (`loans`).
    fn invalidate(&self, _: Ino) {}

    /// It may forget those of these inodes that nothing uses.
    fn prune(&self, inos: Vec<Ino>);

    /// Resolves once no answer from before this call can still undo what it is told next about these inodes.
    /// That waits for programs to get a processor, and at most for the root directory's lock, so it needs no time limit.
    fn settle(&self, _: Vec<Ino>) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Resolves once it has the present attributes of those of these inodes that it has at all.
    /// False if it won't take them in just now.
    fn refresh(&self, inos: Vec<Ino>) -> BoxFuture<'static, bool>;

    /// Keeps paths out of these directories, in which `dir` is about to leave or take these names. Resolves once none is inside.
    fn begin_cordon(&self, _id: u64, _dir: Ino, _places: Vec<(Ino, Vec<u8>)>) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// It may never be called.
    fn end_cordon(&self, _id: u64) {}

    /// Resolves once it has this file in its present place, if it is a directory, or has given up for now.
    /// False if it has tried and failed.
    fn follow_move(&self, _: Ino) -> BoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    /// The same, for every directory that it has.
    fn follow_all_moves(&self) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// A lease has come after a time without one, in which directories were moved without waiting for it.
    fn note_lapse(&self) {}

    /// If not, [`OuterCache::raise_size`] is the best that it can do.
    fn can_refresh(&self) -> bool {
        true
    }

    /// [`OuterCache::refresh`], for the size of a file that it has open. It can do that even if it can't refresh.
    fn refresh_size(&self, ino: Ino) -> BoxFuture<'static, bool> {
        self.refresh(vec![ino])
    }

    /// Whether a program has this file open for reading through it.
    fn has_readers(&self, _: Ino) -> bool {
        false
    }

    /// Resolves once the pages that hold these bytes have gone.
    fn drop_pages(&self, _: (Ino, Side), _: Vec<Range<u64>>) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Resolves once it takes this file to be so long at least. That must wait for no request to be answered.
    fn raise_size(&self, _: Ino, _: u64) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Resolves once every store to a mapped page from before this call has reached the node.
    fn write_back_all(&self) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Whether it has written back pages of this file that a direct read may still fill.
    fn may_get_late_bytes(&self, _: Ino) -> bool {
        false
    }

    /// Resolves once nothing that has landed among these bytes is still to be merged into the file.
    fn merge_late_bytes(&self, _: Ino, _: Range<u64>) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// The node is about to leave, and will then answer none of its looks. Resolves once it needs no more.
    fn prepare_to_leave(&self) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// The node is leaving, and its pages have gone. Resolves once no size that it has can pass for a file's end.
    fn forget_sizes(&self) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }
}

/// Something in the kernel's cache.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Cached {
    Acls(Ino),
    /// The pages of this file's twin are about to go. Direct reads into them should end first.
    Pins(Ino),
    /// A file's pages in one cache, except those in these ranges of bytes, which are sorted.
    Pages {
        ino: Ino,
        side: Side,
        except: Vec<Range<u64>>,
    },
}
