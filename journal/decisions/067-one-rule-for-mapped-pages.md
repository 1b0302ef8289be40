# One rule for mapped pages

## The problem

A node read pages under a shared lock, and took the exclusive one only when the kernel wrote a page back. Dropping a dirty page waits for that write-back, so a recall couldn't wait for
the drop, and let the lock go early ([16](016-what-the-kernel-keeps-for-ever.md)). Each patch since had shortened the time in which pages outlived their lock. With no fault at all:

| Trial | Before, by the earlier prototype's figures | Now |
|---|---|---|
| A mapped read after taking `flock`, behind 2,000 dirty pages | 20 stale of 20 | none |
| A store undoes another node's synced write to other bytes of the page | 200 of 200 | none |
| SQLite in WAL mode on two nodes | 300 rows of 600 | all |
| 160 MiB of stores, then 6 s with no leader | the mount was lost 4 times in 6 | kept, with every store |

The seven tests in `mappings.py` all fail on `b80757e`. The late reads behind another node's `msync` in [22](022-faults-under-load.md#a-trial-that-a-second-check-refused) were this lag too, we believe:
the code that allowed it is gone. That trial's clients weren't kept, so it wasn't run again. `bench faults` now raises a counter through lasting mappings instead.

## The options

| Option | |
|---|---|
| Take the exclusive lock at the first store, as ScoutFS, GFS2 and OCFS2 do | FUSE's `page_mkwrite` sends no request |
| Keep a copy of each page, and write back only the bytes that differ | Keeps others' writes, but the page is still stale, and two additions still make one. Not built |
| Cached opens | The prototype found them worse: `read` gave zeros, and `O_APPEND` tore records |
| **Read a page under the exclusive lock if the file is open with `O_RDWR`, and keep the lock until the page has gone** | Chosen |

With it went the list of unfinished revocations, the second revocation after each fault, the write-backs that were held because pages lagged, and the notices that waited for pages.

## What a recall now waits for

Whatever the recall waits for must not wait for it. Reading the kernel's source gave five cases, of which the prototype had the first.

- **Write-backs and truncations** pass the recall, since the kernel writes nothing back during a truncation. So does the look at permissions before a truncation by a user other than root.
- **A truncation may already be queueing for the lock** when a fault brings it, behind a node whose recall then waits for the truncation. So it stops queueing once the file may have dirty pages.
- **The backlog** stops writers, but not the write-backs that a recall waits for.
- **A truncation that makes a file longer** waits for other kernels to look at the size. Their look waits for their faults, which wait for our lock. So a notice is answered once the size is in, though the look goes on.
- **The kernel may never finish.** After four leases in which it asked nothing of us, the node ends, and the lock goes with the lease.

A fault that waited keeps the lock for 2 ms after its data is ready, and other faults may join it. An instruction can touch two pages, and would otherwise never have both.

## Stores behind a fence

A node that was cut off used to hold its stores, join again and write them, over whatever others had synced meanwhile. We thought of writing only the pages that nobody else had changed. But another node
may have read the old bytes after a program here saw the new ones, and no order of events explains that. So a store is now a change like any other. A fenced node joins again only when
the kernel has dropped all its pages, and ends if any was dirty. A pause of one lease can therefore cost a mount that it didn't before, if another node wants that file.

## A wrong guess

We first answered *every* notice as soon as the kernel had the size. The test of `sendfile` beside truncations then gave zeros in 6 runs of 8, against none of 16 before. Our reading of the source is that a look which waits
for the last page goes on to clear it from the old end, after the file has grown. Now a look that may wait for that page is given half a second first, and 8 runs of 8 passed with the early answer switched off, as did the suite with this bound.

## What it costs

Three runs each, alternately, on a busy machine, from Python:

| | Before | After |
|---|---|---|
| Three nodes read one page through `O_RDONLY` mappings, yielding in between: touches a second on each | 7,400 to 12,600 | 10,800 to 13,600 |
| The same through `O_RDWR` mappings | 7,500 to 13,400 | **2,000 to 3,500** |
| Storing to 256 MiB, with dirty pages limited to 16 MiB | 228 to 423 MiB/s | 252 to 366 MiB/s |

The prototype, in C and with no yielding, measured a far larger fall for the second row: from 11 million to 540. With three nodes that all store to one file and make it longer, 8 truncations in 600 waited that half second.
If a leader fails at that moment, the notice is sent again without the size, and the truncation can wait two leases.
