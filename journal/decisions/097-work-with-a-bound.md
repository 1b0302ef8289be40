# Work with a bound

Two jobs had a fixed limit and no bound on their size.

## What the warden must drop

The warden has three eighths of a lease, 1.3 s by default, and nothing limited what it might find. [16](016-what-the-kernel-keeps-for-ever.md) measured it late with 10,000 files, and estimated 6 GB of pages.
It also went through the pages of files that had been closed, which no program can reach: the kernel drops them at the next `open`.

| Option | |
|---|---|
| Sweep on many threads | Moves the limit, and only if there are idle cores. Not built |
| Nodes declare what they hold, and the leader waits longer for one that holds much | No limit on mappings. But one program could slow every other node's recovery, and a declaration must outlast a failover. Not built |
| Drop the oldest *pages* | We never see a hit, so age says little, and it takes a list of ranges for each file. Not built |
| **Count what is given, and revoke whole files, oldest first** | Chosen. A recall's revocation already goes round pages that are being read, and waits for write-backs |

The bound is 512 MiB for each second of the lease, and a file counts 1 MiB, so that one number covers both costs. The count is made in the transaction that promises the pages. Checking before it would let in
thousands of faults that had all been waiting for locks. The warden now hears of a file only when pages are given, and is told to pass over it once they have gone.

With the node paused, on a very busy machine, one run each:

| | From the first page gone to the last |
|---|---|
| 1,780 MiB of clean pages in one file, just under the bound | 0.19 s |
| 5,000 files mapped, of which the last 1,700 each have a dirty page | 0.29 s |

**The price:** a working set beyond 1.75 GiB, or 1,700 mapped files, is faulted in again and again. One file that is larger loses all its pages each time. A pass through 4,000 MiB of holes took 4.4 s, and through 1,780 MiB 2.2 s,
so a single pass costs no more for each byte. The main job maps nothing.

### Open files and ACLs

At first only pages were counted. But the warden also makes one call for each file with cached ACLs, and one for each that is open for reading. For the latter it has only the eighth of a lease
that the leader waits beyond its end, which is 437 ms. With the node paused, on a very busy machine, one run:

| | |
|---|---|
| Making 16,384 open files endless | 89 ms, so 5.4 µs each |
| Dropping 8,192 files' ACLs | 10 ms of processor time, to the nearest 10 |

| Option | |
|---|---|
| One budget for pages, ACLs and open files | Open files can't be taken back, so they would crowd out pages, though their turn comes later. Not built |
| Drop ACLs by age alone, as before | That bounds them only by how fast the node answers |
| **A bound for each** | 4,096 open files and 2,048 files' ACLs for each second of the lease. The oldest ACLs are revoked at seven eighths of theirs, and a read waits at the bound. An `open` gets `ENFILE` before it has made or truncated anything |

Both are checked when a call begins, so calls that are under way together can overstep them by one each. At a fifth of the time allowed, there is room for tens of thousands of those.
**The price:** a program that keeps more than 16,384 different files open for reading on one mount needs a longer lease. The main job keeps a few. Both tests failed before.

How often a page is mapped can't be bounded: see [69](069-where-it-ends.md#pages-that-are-mapped-many-times).

## The runs that one merge frees

A `Merged` record listed the space of every run that it made needless. A slow shard, or damage, can hold back any number of them. With the smallest journal and 36,000 runs kept for one damaged leaf, `shoal give-up`
never finished: its record was too long each time, and there is no smaller one to try.

| Option | |
|---|---|
| Free so many with each record, and add a record for the rest | A new state, of runs that are passed but not freed, for the checker and the rebuilds to know. Not built |
| **List none** | The catalog already worked the list out, to check the record's. Now it frees them itself |

That also removed a mutex round publishing. The same trial then passed. It takes two minutes, so the test that stays is that no real merge's record names a run, and that replaying it frees them, once.

**What went wrong:** at first the runs were freed in the accounts, but the allocator, which read the records, never heard of them. That trial passed, and five of the simulation's tests failed, with writers stalled.
