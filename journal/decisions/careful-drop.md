# A drop of mapped pages spares direct reads

## The problem, and how we knew

A direct read pins the pages of its buffer, and fills them later with no fault. If the buffer is a shared mapping and its pages are invalidated in between,
the bytes land in pages that no longer belong to the file. `invalidate_inode_pages2` doesn't look at reference counts. Every `read` from Shoal is direct, so a
plain `read` into a `numpy.memmap` meets this. It was L13, and its guards bred L325, L521, H195, H200, H201, H290, H400, H401 and H511: they guessed
from `/proc` who was reading into what, and missed asynchronous reads and callers that they couldn't see.

[The hidden mount](pages-on-a-hidden-mount.md) ends the drops that the kernel makes by itself. Those for another node's access remain. In the prototype, the hidden mount
alone passed `direct-read-by-aio` 0 times in 10, and two nodes reading into alternate slices of one mapping once in 10. So this had to land with it.

## What was built

`fuse/src/pages/pinned/`. It looks at no caller.

1. A page can be pinned for writing only while it is dirty. So from its write-back it is a *suspect*.
2. The kernel refuses to migrate a page that anything but a mapping holds. So `mbind(MPOL_MF_MOVE_ALL | MPOL_MF_STRICT)` is a test for pins. It runs in another process, since `munmap` waits for write-backs with its address space locked.
3. A drop waits, with the lock kept, until its suspects have passed.
4. We hold each suspect in a pipe, by `splice`. If it is invalidated all the same, `tee` shows what lands in it, and that is merged three ways: a byte is written only if the file still has the value that it was written back with.

## The choices

### When is the reference taken?

| Option | Outcome |
|---|---|
| At the drop (the prototype) | Nothing is held in between. But the warden drops pages while its node is paused, and takes none |
| The warden takes references too, and hands its pipes to the node | It would have to splice up to 1.75 GiB, and tell resident pages from those that a paused node is being asked for, in the quarter of a lease that it has |
| After any lapse, fail the next sync of a file that has suspects | Simple. But every pause of a node with stores would end in `EIO`, and those syncs succeed today |
| **At the write-back, before it is answered** | It no longer matters who invalidates. `cachestat` tells which suspects have gone, since reclaim can't take a page that we hold |

The price is that a test must let go of its pages, or it would see our own reference. So none begins near the end of a lease, and the tester finishes by itself if the node is paused.
At first the node took the refused pages again. With asynchronous reads, another node's reads and pauses of three quarters of a lease, 4 syncs of 39 then failed, though nothing was lost silently. Now the tester takes them and hands its pipes over: 0 of 62.
The next sync still fails if a page vanishes in the test itself. And suspects can't be reclaimed, so they are tested every 5 s, or at 8 MiB.

### For how long does a drop wait?

Without end was the plan. But any program can hold a page for ever by `vmsplice`, and a read from another Shoal mount can be waiting for the very lock. So it is a lease, or a tenth of
a second once a read on this mount has taken that long: two nodes that read each other's mapped files into their own would otherwise take a lease for each read.
After that the pages are watched, so the bound costs a stale moment and no data.

### For how long is a page watched?

An orphan can't be mapped, so no test can ever clear it. These were considered, by reading the kernel, and none tells when its pin ends:

| Idea | Why not |
|---|---|
| `MADV_PAGEOUT` or `POSIX_FADV_DONTNEED`, which drop only what nobody holds | They pass over pages that another process has mapped |
| Stealing the page from its pipe | That fails for any page without a mapping |
| `nr_foll_pin_acquired` against `_released` in `/proc/vmstat` | They are the whole machine's, and not every file system's reads count there |
| `/proc/kpagecount` | It counts mappings, not references |

So a watch lasts while the file has its twin, and 30 s more for a read that outlasts its mapping. Beyond 256 MiB on a mount, the largest file's oldest watch ends, and its sync fails.

One kind needs a smaller bound. A page that is stored to between its test and its invalidation is written back once more, and so is a suspect again. It looks just like one that was pinned in that instant,
and a counter that two nodes raise leaves one at nearly every drop. To fail syncs for those would break atomics and SQLite. So the last 256 drops of a file are watched, and each for a second at least.
**A read is lost silently only if it pins its page within that instant, and then outlasts both.** We know of no way to close that without help from the kernel.

### How are late bytes put into a page that has come back?

| Option | Outcome |
|---|---|
| `pwrite` to the twin, as any change in place | **Deadlock,** in the first test that tried: `msync` holds the twin's inode lock while we answer it |
| Drop the page again, and write the file | It may be pinned by the next read, so each merge could leave another watch, and a long fill would reach the bound |
| `NOTIFY_STORE` | It isn't ordered with write-backs |
| **The tester stores each byte through a mapping, by compare-and-swap** | No lock. It is also the only one of these that is atomic beside a program's store |

An `msync` can still wait for a merge that waits for a `write`'s change in place, which waits for that `msync`. It sees that our `pwrite` is outstanding, and then has the bytes stored itself.

### Must late bytes be late?

We took the moment between a read's end and its merge for rare, and the platform's. An independent check showed otherwise, with one process on each of two nodes: a `read` into the mapping, then a load or a store.
The page had come back during the read, so no fault merged it. The load gave old bytes, and a store of the old value was undone by the merge. Each trial failed 4 runs of 4, and the old guards had passed them.

| Option | Outcome |
|---|---|
| Hold faults on watched pages until the read has been answered | A read can't be seen while it is still pinning, and a page that was only stored to has no read. Each handover would wait for a timeout |
| Look up the read's buffer in `/proc` | That is what bred the bugs |
| **Answer this mount's reads under the watched files' locks,** with those pages dropped and faults held until the merge | Chosen: 0 of 4 each. When a read is answered all its pins exist, and it can be only in a watch that is newer than its thread's last read |

That does nothing for a read from a local disk, where 15 rounds of about 900 lost their store. The page had come back by the reader's *own* read-ahead: we refuse that over watched pages, but a stretch of one page looks like a fault.
To refuse it once is no answer, since with `MADV_RANDOM` that is a `SIGBUS`. But a thread that reads ahead goes on to the page that it needs, and then we evict its last one by `POSIX_FADV_DONTNEED`, which spares mapped pages: 0 of about 1,200.

## Wrong guesses

- **"A page that was cleaned during its read is dirty again when the read returns."** It isn't. The block layer hands that to a work queue (`bio_check_pages_dirty`). `sync-just-after-a-direct-read` lost 2 reads of 600, synced,
  with no drop at all. The prototype had no commits, so it couldn't show this. Now each write-back for a sync or a read is followed by a look at the suspects, which we hold anyway, and a page that differs is made dirty by the tester.
- **"An invalidation is over when its revocation is."** One that sleeps at a page whose fault waits for the lock is overtaken by another, and goes on when the lock is back, just behind the reader's faults.
  A test that began then let go of a page that was being dropped. Asynchronous reads beside two busy nodes lost a page within 15 s in 4 runs of 4, on a loaded machine. Now every invalidation keeps tests off until it returns.
  The warden's do the same after a lapse and tell nobody, so no test begins for a second, and for ten a page that vanishes in a test fails the sync.
- **"`cachestat` says whether our page is still there."** It also counts the empty page that a new fault has put in its place. So before a test, suspects that seem to have survived an invalidation are checked by `mincore`. This was found by reading.
- **"A write in place goes into the page that we hold."** A late invalidation can have taken that, and `pwrite` makes a new page with no read. The orphan's base was moved to the new bytes, so its old ones looked late, and were merged over the write.
  An independent check found it, and `write-after-a-store` failed 8 runs of 8 under load. Now the base takes what the held page really shows, and a page that is written whole is taken anew: 0 of 8.
- **"A fault can always wait for the merge of its page."** That waits for any change in place, which waits for the twin's inode lock, which `MADV_REMOVE` holds while it waits for the fault: `remove-beside-a-read` hung 4 runs of 4.
  Now a fault on a writable twin merges its own page, and sends that down the path of write-backs. At first it only laid the late bytes over its copy, but then the merge that followed could undo a store.
- **"A refusal says which page."** It doesn't. The tester halves a refused range, for 24 tries or 50 ms at most, so that one pinned page doesn't leave thousands watched.

## What each part gains

Each was switched off in a build that wasn't kept, and the 13 scenarios that `pins.py` then had were run once.

| Without | Fail | Which |
|---|---|---|
| Nothing | 0 | |
| The wait | 2 | Only those that demand it. No byte was lost, so the wait buys order, and not safety |
| The merge | 9 | Every read that outlasts the wait or a lapse. Also all four in which two nodes keep taking the file from each other: there, reads do pin their pages in the instant after a test |
| Both | 12 | All but the one that has only one node, which the hidden mount alone mends |

Old and new builds were run by turns, three times each, on four cores of a very busy machine. So trust only the ratios.

| | Before | With the hidden mount and this |
|---|---|---|
| A store to a page that the other node has, median of 200 | 8.5, 10.5 and 10.0 ms | 11.7, 13.8 and 12.7 ms |
| 64 MiB of stores, and then the other node's read | 1.47, 0.97 and 1.69 s | 0.45, 0.47 and 0.59 s |

## What it costs

- Shared mappings through `O_RDWR` need `CAP_SYS_NICE` and a kernel with NUMA.
- Each write-back takes a `splice` on another thread, and a copy of its pages. Each test copies them once more, and its `munmap` writes the file back, so a page that is stored to all the time is written every 5 s and not every 30.
- After a lapse, all that was written back in the last seconds is watched while the file stays mapped. Every close, unlock and sync on that mount then compares those pages.
- After a drop that leaves a watch, each thread's next read on that mount takes the watched file's lock, whatever it reads and wherever to.
- A mapped file takes a descriptor, and two more while it has suspects. With a hard limit of 1,024 that the node may not raise, 800 mapped files with stores made `syncfs` fail, though nothing was lost. That isn't mended.
- What is left is the platform's: after a read from elsewhere whose page was dropped, and before the next look at that page, others see the old bytes.

## A test that times out beside `MADV_REMOVE`

`CALLS='remove read write punch msync send load' ./test remove-beside-a-read` hung one node in 4 runs of 64. A test timed out, and the node then took its pages back by a `splice`, which slept without end.
By reading: `MADV_REMOVE` had taken a suspect, a new fault kept its page locked, a punch held that fault, and the punch's drop waited for the test.
Now unfilled pages are left out, and the rest are waited for with a bound, after which the next sync fails. The file still stalls for the test's 2 s.
