# L13: a `read` into a shared mapping lost pages

**How it showed.** A lone program filled a mapping by `read`, and synced it. Some pages were still zeros.

**Cause.** Every read from a mount is direct: the kernel pins the buffer, and copies our answer into it. Meanwhile the node had dropped the mapped file's pages, to keep within its bounds on pages and on holes. The answer went into pages that the file no longer had.
Another node's access did the same, and so did any `open` of the file.

**Fix.** Before it answers a read whose buffer is a shared mapping of the same mount, the node stores those bytes through the caller's mapping (`fuse/pinned.rs`). That holds whatever drops the pages. And an `open` no longer drops the pages of a file that is mapped for writing.

Never dropping pages that may be pinned was ruled out by reasoning. No daemon can tell which are, so that would be all pages of all writable mappings, and the bounds would have to refuse faults instead. Holding drops back for reads can't work either: a page is pinned before we hear of the read.

**What is left.** A direct read from *another* file system or mount, or one whose call the node can't see, is still lost if another node, an `mmap` or a bound drops the pages meanwhile. Only the kernel knows of those pins. The trial `read-into-mapping-from-elsewhere` shows it.

**Test.** The trial `read-into-own-mapping`, and in `posix::mappings` `reads_into_a_mapping_outlast_another_nodes_reads` and `a_read_into_a_mapping_outlasts_an_open`. The latter was a case in `limits.py`.

**Cost.** While any file on a mount has pages of a writable mapping, as with SQLite in WAL mode, every `read` there takes three looks into `/proc`, on another thread. On a very busy machine, in three alternate runs, the median cached read of 4 KiB went from 12 to 22 µs to 63 to 173 µs.

An independent check ran unaligned `readv` and `preadv` of 3 MiB into a mapping, from another file and from the same one, while another node read it, on root's and on a user's mount. None of 108 was lost, against 56 of 87 before the fix.
