# L11: `copy_file_range` lost stores to other bytes of a page

**How it showed.** One thread stored to the start of a mapped page and synced it, while another copied into the middle of that page. Some synced stores were gone.

**Cause.** After our answer the kernel discards every page that the copy touched, whole, and dirty or not.

**Fix** (`fuse/copiers.rs`). If the target is open with `O_RDWR` on this node, we copy only into pages that will hold no other bytes of it. For any other copy we answer `EOPNOTSUPP`, and the kernel copies by plain writes.
Otherwise nothing can be dirty, and we copy anything. An `open` with `O_RDWR` then waits until the last copier has taken its answer in. A copier that the mount can't see gets the careful way.

Answering `ENOSYS` cures it too, but sends every copy down the path of `sendfile`, which can give zeros on this kernel (K1).
Our first attempt copied the whole pages and stopped short of the last. That is allowed, but the check of the promises took it for the source's end, as programs would.

**Test.** The trial `copy-beside-stores`, and `posix::mappings::a_copy_that_ends_within_a_page_is_whole`.

**Cost.** A copy that the kernel makes for us is slower, and shares K1 if its source is truncated and extended on the same node meanwhile.

An independent check ran unaligned copies, punches and zeroings together beside stores, with a reader on another node, on root's and on a user's mount. No store was lost in 2,724, against 806 in 2,335 before the fixes.
