# L13: a `read` into a shared mapping lost pages

**How it showed.** A lone program filled a mapping by `read`, and synced it. Some pages were still zeros.

**Cause.** Every read from a mount is direct: the kernel pins the buffer, and copies our answer into it. Meanwhile the node had dropped the mapped file's pages, to keep within its bounds on pages and on holes. The answer went into pages that the file no longer had.
Another node's access did the same, and so did any `open` of the file.

**Fix.** Before it answers a read whose buffer is a shared mapping of the same mount, the node stores those bytes through the caller's mapping (`fuse/pinned.rs`). That holds whatever drops the pages. And an `open` no longer drops the pages of a file that is mapped for writing.

Never dropping pages that may be pinned was ruled out by reasoning. No daemon can tell which are, so that would be all pages of all writable mappings, and the bounds would have to refuse faults instead. Holding drops back for reads can't work either: a page is pinned before we hear of the read.

**Reads from elsewhere.** We hear nothing of a read from *another* file system or mount, but `/proc` shows it. Before a drop the node looks there, and puts the drop off while such a thread may have pages pinned (`fuse/fillers.rs`).
The thread may be faulting in its next page, so its faults pass the recall and the bounds meanwhile. It gets no page ahead of need, so its next call begins with a fault. That one is held back, and there it waits with no pin while the pages go.
A drop can outlast its purpose, asleep at a page that is being read, and then took the next call's pages. So it now keeps within those that were there as it began ([L81](L81-a-drop-between-two-threads.md)).
The flusher can clean a pinned page, and a block device leaves it to a worker to make that dirty again. So a drop waits 100 ms for that ([W80](W80-touched-pages.md)).

A drop waits for a lease at most. The warden's and the kernel's own, as at each `mmap`, can't wait at all. But pinning makes a page dirty, so it is written back before it goes.
The node looks again then. If such a read is under way and the page has been unmapped, the write-back waits for the read, within the same lease. The kernel has the page locked meanwhile, and still in its cache.
The node then reads it from there, through a cached handle of its own (`fuse/page_copies.rs`), and writes that. It does so for every single page of a file that has had such a read, which may have ended just before the look.
If it can't, it fails the write-back, and so the file's sync.
A page that was cleaned during the read is watched instead ([L80](L80-a-cleaned-page-goes-unheard.md)).

**A first fix was undone.** At each write-back it read the same bytes from the thread's source, and wrote those. It lost 6 of 8,192 pages where 3,866 were lost without it, but could write bytes that the program never read
([L33](L33-bytes-that-were-never-read.md), [L35](L35-a-second-read-of-the-source.md)).

| Pages lost silently while another node reads every 2 ms, in one run each on a busy machine | From ext4: first fix | Now | From another mount: first fix | Now |
|---|---|---|---|---|
| Reads of 4 KiB, of 2,048 | 2 | 0 | 0 | 0 |
| Reads of 1 MiB, of 8,192 | 8 | 0 | 0 | 0 |
| Reads of 64 KiB with 3 ms of computing between, of 2,048 | 2 | 0 | 1 | 0 |

**A file's first read** was still lost silently, if it began after the look, on pages that were still there, and ended before the write-back's look. The trial `first-direct-read-beside-a-recall` lost 9 of 2,349 so.
The page is now read anew whenever a process that has faulted in the file's pages has lately read from a disk, which `/proc` counts (`fuse/late_reads.rs`). The trial then lost none of 7,104. It slows recalls beside plain reads ([H290](H290-an-open-for-each-dropped-page.md)).

**What is left.** That count misses a read from another FUSE mount, and one by any but the last eight such processes. It is no help if the node can't open the file, or if a look misses a read whose thread is waiting for a processor.
So that trial and `direct-read-beside-a-recall` may still fail, and such a read is lost silently.
So is one that the node can't see: by AIO (the trial `direct-read-by-aio`, which is expected to fail) or `io_uring`, in a process that it may not trace, or in a child that has faulted in no page, on a kernel that doesn't list children.
A process with very many threads isn't searched every time, and a look gives up if it waits for the caller's own `mmap`. Another FUSE file system counts as a source only with `O_DIRECT`.
A program that keeps reading into pages that it already has never faults, and one whose buffers share pages never does at a first page. By reading, each can hold a drop up for a lease, and its sync then fails.
An `mmap`, or an `open` that crosses the mapping's first fault, still loses a page that has been written back during the read, and the sync then fails (the trial `direct-read-into-a-cleaned-page-is-kept`, which is expected to fail).
The sync also fails if the reader is asleep at a page during such a drop, unless root can see from its stack that its bytes are in.

**Why no daemon can mend the rest,** from the kernel's source.

- `fuse_file_mmap` calls `invalidate_inode_pages2` for every handle that passes the cache by, and sends no request first. That removes a clean page whoever has it pinned, and calls us only for a dirty one. Handles that use the cache were [worse](../decisions/067-one-rule-for-mapped-pages.md).
- The node could keep each such page, by splicing it into a pipe, and later write what has changed in it. But the program would meanwhile load other bytes than its read gave, and could store over them.
- An asynchronous read leaves no thread in a call, and no interface shows a pin. The one drop that spares a pinned page, `POSIX_FADV_DONTNEED`, spares every mapped page too. So a recall would have to wait for `munmap`, or go ahead.
- Holding a write-back's answer until the read ends would keep an `mmap` from the cleaned pages behind it. But the drop would then hold a page's lock, for which the kernel's worker may wait before it makes the others dirty. They would go unheard, where now the sync fails. This was not built.

**Test.** The trials `read-into-own-mapping`, `read-into-mapping-from-elsewhere`, `direct-read-into-own-mapping`, `direct-read-beside-an-mmap` and `direct-read-outlasts-a-lease`, and in `posix::mappings` `reads_into_a_mapping_outlast_another_nodes_reads` and `a_read_into_a_mapping_outlasts_an_open`. The latter was a case in `limits.py`.

**Cost.** While any file on a mount has pages of a writable mapping, as with SQLite in WAL mode, every `read` there takes three looks into `/proc`, on another thread. On a very busy machine, in three alternate runs, the median cached read of 4 KiB went from 12 to 22 µs to 63 to 173 µs.

Each write-back, drop and fault of a file that is open with `O_RDWR` takes a look into `/proc`. A direct read into its mapping faults in its pages one at a time.
Once a file has had such a read, each page that is dropped dirty takes a thread and an `open`, which `inotify` shows. An `mmap` can wait a lease for a read.

An independent check ran unaligned `readv` and `preadv` of 3 MiB into a mapping, from another file and from the same one, while another node read it, on root's and on a user's mount. None of 108 was lost, against 56 of 87 before the fix.

**An independent check** of the reads from elsewhere found [L33](L33-bytes-that-were-never-read.md). It also found that a thread which had once filled a mapping, and then computed, was waited for at every page:
a recall of 32 MiB took 9.6 s, against 0.08 before the fix. Such a thread is now forgotten after 64 looks, and that recall took 0.16 s. It has no test, which would have to go by the clock.

A read from the mapped file itself, through a second mount on the same machine, waits for a lease and is lost. Its sync then fails, where before the loss was silent.
