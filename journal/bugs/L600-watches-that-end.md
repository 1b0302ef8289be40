# L600: a direct read into a mapping, after its page has been dropped

Both cases were found by reading [the careful drop](../decisions/careful-drop.md). An *orphan* is a page that was invalidated while it may have been pinned. We keep a reference to it, and merge what lands in it.

## A read that outlasts its watch: now an error

A page that is stored to between its test and its invalidation looks like one that was pinned then. A counter that two nodes raise leaves one at nearly every drop, so only a file's last 256 were watched.
The others were let go unseen, as were all orphans 30 s after the file's last mapping. A disk that stalls for three seconds was enough to lose a read silently.

We had looked only for a test that leaves us the page. There is one that doesn't: **if letting go of a page frees it, nobody had it pinned.** The tracepoint `kmem:mm_page_free`, counted for one thread by
`perf_event_open`, and filtered to leave out interrupts, says so. A `read` from the pipe copies the page and lets go of it, so the last look and the test are one call.
In a program of 20 lines, 20,000 free pages each counted 1, and 20,000 that another pipe held each counted 0. Opening the counter took 28 ms and closing it 130, so one thread keeps it while it has work.

Every watch now ends that way, whatever the bound that ends it. If a page isn't freed, the next sync fails. Programs that only store see no error, and now none at the bound of 256 MiB either.
Where the counter can't be had, a watch ends only at that bound, and the sync fails.

| Other options | Why not |
|---|---|
| Watch all while the file is mapped, and fail the sync at the bound | It is the fallback. Each fault compares every orphan of its page, so a counter or SQLite gets ever slower, and then gets `EIO` with nothing lost |
| Watch for 30 s, and slow the drops at the bound | Still silent, after a longer stall |
| `nr_foll_pin_acquired` against `_released` | Never equal on a machine with RDMA or steady direct I/O, and NFS's and Ceph's reads don't count there |
| Unmap by an invalidation that sleeps, and then `POSIX_FADV_DONTNEED`, which spares what is held | A thread that is storing maps the page again in a microsecond. Only a page's lock or write-back stops it, and no test works beside those |
| `/proc/kpageflags` after letting go | It needs the frame's number, so each drop would have to map all cached pages first, and would miss those being filled |
| Steal a page that `vmsplice` gave as a gift, which works only for its last holder | It is atomic, but needs that mapping too, and a FUSE mount of its own to steal into |
| Read the page's count by BPF | It reads the kernel's private structures, through helpers that only GPL programs may call |

**What is left.** The kernel copies the page and then lets go of it, about a microsecond apart unless the thread loses its processor just there. A read that has already outlasted its watch's bound, and both lands and unpins between those two steps, is missed.
No call does both at once for an orphan.

## A store of the old value, just after the read: the platform's

The page has come back, on any node, while a read from another file system still has the orphan. Byte 0 was `o`, and the read brings `x`.

1. A program stores to byte 3000. The read lands, and returns. The right answer for byte 0 is `x`.
2. The same, and then the program stores `o` to byte 0. The right answer is `o`.

The second store finds the page mapped, writable and dirty, so it causes no fault. It changes no byte, flag or entry of a page table. The read's end is told to nobody but its caller.
So every daemon has the same requests and the same memory in both histories, and must give both the same outcome.

- **Merge in both.** We do: the read takes effect up to a tenth of a second after it has returned, which is K6. A sync, close or unlock ends that moment, so P1 and P2 hold for what follows one.
- **Merge in neither,** as `honest.c` does. That loses the whole read in the first history.
- **Fail the sync in both.** The first history is what `two_nodes_read_asynchronously_into_alternate_slices_of_one_mapping` does hundreds of times, and `late_bytes_undo_no_store_of_another_nodes` once. They lose nothing, and must go on passing.
  No narrower error exists, such as one only for pages that have come back: the two histories differ in nothing that a daemon sees. And an error can't mend another node's stale load, which has returned before anything is known.
- **Don't let the page come back, here or elsewhere, while its orphan is pinned.** Nothing says when that ends: an orphan can't be mapped, so not migrated, and the test above destroys it. Holding faults for a fixed time would
  cost each handover that time, and only move the moment. And a wait without end deadlocks: the read may itself need that page, or a lock that is waiting for it.

A *fault* does merge first, and so does every call on the reader's node. So it takes a page that somebody else brought back during the read.

Another node's `write` of the old value in that moment is undone likewise, as a consequence of K6. We first argued that this too can't be helped, and an independent check refuted that: the read began before the drop,
so to let every write after the drop win is always a legal order. [It is mended in another way](K6-a-write-that-a-merge-undid.md), which leaves the store as it is.
The writer can know that the read has returned only by a channel outside the file system, with no sync, close or unlock before it.

## Tests

`only_a_read_that_outlasts_its_watch_fails_a_sync` forces the instant, by pausing the tester in its test. The build before lost the read, and its sync succeeded. `store_after_read_into_mapping` in `limits.py` forces the second history,
and `a_store_of_the_old_byte_after_a_read_stays_once_there_was_a_fault_or_a_sync` holds its bounds.
