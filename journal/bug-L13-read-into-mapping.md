# L13: a `read` into a shared mapping lost pages

**How it showed.** A lone program filled a mapping by `read`, and synced it. Some pages were still zeros.

**Cause.** Every read from a mount is direct: the kernel pins the buffer, and copies our answer into it. Meanwhile the node had dropped the mapped file's pages, to keep within its bounds on pages and on holes. The answer went into pages that the file no longer had.
Another node's access did the same, and so did any `open` of the file.

**Fix.** Before it answers a read whose buffer is a shared mapping of the same mount, the node stores those bytes through the caller's mapping (`fuse/pinned.rs`). That holds whatever drops the pages. And an `open` no longer drops the pages of a file that is mapped for writing.

Never dropping pages that may be pinned was ruled out by reasoning. No daemon can tell which are, so that would be all pages of all writable mappings, and the bounds would have to refuse faults instead. Holding drops back for reads can't work either: a page is pinned before we hear of the read.

**Reads from elsewhere.** We hear nothing of a read from *another* file system or mount. But pinning makes a page dirty, so it is written back before it can go, and is frozen until we answer.
At each write-back the node looks in `/proc` for threads that are in a direct read into those pages, reads the same bytes through their descriptor, and writes those (`fuse/fillers.rs`).
The peeker does that reading, since the source may be a user's own FUSE server. If it takes more than a lease, the write-back fails, and so does a sync of that file.

Waiting for the read instead would deadlock, since it may be faulting in its next page. Keeping the old pages by `NOTIFY_RETRIEVE` would take `splice` for all requests, and nothing says when a pin has ended. Neither was built.

| Pages lost, in one run each on a busy machine | From ext4: before | After | From another mount: before | After |
|---|---|---|---|---|
| A lone program, reads of 1 MiB, of 12,288 | 256 | 0 | 123 | 0 |
| Another node reads every 2 ms, reads of 1 MiB, of 8,192 | 3,866 | 6 | 3,248 | 0 |
| The same, reads of 4 KiB, of 2,048 | 56 | 11 | 4 | 0 |

**What is left.** A read from a block device doesn't wait for the frozen page. If its bytes land after the kernel has copied the write-back, and its call ends before our look, they are lost: the trial `direct-read-beside-a-recall`, which is expected to fail.
So are those of a read that the node can't see: by AIO or `io_uring`, in a process that it may not trace, or in a child that has faulted in no page, on a kernel that doesn't list children.
A process with very many threads isn't searched at every write-back, a look gives up if it waits for the caller's own `mmap`, and as a lease closes it comes after the answer.
Another FUSE file system counts as a source only with `O_DIRECT`.

**Test.** The trials `read-into-own-mapping`, `read-into-mapping-from-elsewhere` and `direct-read-into-own-mapping`, and in `posix::mappings` `reads_into_a_mapping_outlast_another_nodes_reads` and `a_read_into_a_mapping_outlasts_an_open`. The latter was a case in `limits.py`.

**Cost.** While any file on a mount has pages of a writable mapping, as with SQLite in WAL mode, every `read` there takes three looks into `/proc`, on another thread. On a very busy machine, in three alternate runs, the median cached read of 4 KiB went from 12 to 22 µs to 63 to 173 µs.

Each write-back takes a look into `/proc`, and a page that is being filled is read twice. The second case above went from 2 s to 28.

An independent check ran unaligned `readv` and `preadv` of 3 MiB into a mapping, from another file and from the same one, while another node read it, on root's and on a user's mount. None of 108 was lost, against 56 of 87 before the fix.

**An independent check** of the reads from elsewhere found [L33](bug-L33-bytes-that-were-never-read.md). It also found that a thread which had once filled a mapping, and then computed, was waited for at every page:
a recall of 32 MiB took 9.6 s, against 0.08 before the fix. Such a thread is now forgotten after 64 looks, and that recall took 0.16 s. It has no test, which would have to go by the clock.

A read from the mapped file itself, through a second mount on the same machine, waits for a lease and is lost. Its sync then fails, where before the loss was silent.
By reading, the second read can bring other bytes than the program's own: if the source grows past a short read, if a block device is overwritten just after the call, or if the descriptor of a file is replaced during it.
All that needs a race within a program that reads directly into a mapping, and such a program lost far more without the fix. So it stays.
