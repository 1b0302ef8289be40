# Checking a volume in use, and the scrub

**The problem.** The checker needed every server stopped, and nothing read old data. An archive would learn of rot only when somebody wanted the file.

## Where the checker runs

| Option | |
|---|---|
| In the mount | Needs no keys. But it takes up to 2 GB and all cores, and a panic there would cost the mount's unsynced files. Not built |
| In the leader | Its threads have real-time priority, and its link is the cluster's scarcest. Not built |
| **In the command, on a temporary snapshot that the mount holds for the command's descriptor** | `kill -9` frees the snapshot, and the checker is the same code as offline. It must be able to read the keys |

A deleted snapshot looks like damage. So a report of damage counts only once the leader has confirmed, afterwards, that the snapshot is still there.
Paths come from the checked state, not from the mount: a file whose inode is in a bad page has a name only in its directory's entry, which the second pass meets as dangling.

## How the scrub reads

| Option | |
|---|---|
| The checker on a snapshot | A petabyte takes months, and the snapshot would hold all that is deleted meanwhile. Not built |
| The disks in order of address | Sequential, but checksums are in the pointers, and nothing leads from an address to its pointer. Not built |
| **By key, a few leaves at a time, each step from the latest catalog** | Holds nothing, and the cursor is one key |

It has its own connections and no cache. A mismatch may be reuse: a page counts only if a later catalog leads to it again, and a sector only if it is still the file's. Findings go where readers' reports go, so recovery has no new case.
A pass ends at the inode and the commit that were last when it began. Otherwise it would chase the main job for ever.

## Figures

32 cores, one store, 100 million files with 333 million tags, and 8 GiB of data; one run each (`bench/checking`, 042a2ce7, no link-time optimisation). All of it fits in the store's page cache.

| | Seconds | Processor seconds |
|---|---|---|
| `check MOUNT` | 17.8 | 161 |
| `check MOUNT --data` | 19.5 | 195 |
| A scrub with no limit, 13.9 GB | 74.4 | |

The main job by library, 96 nodes, 10 s, on that volume, in turns. The volume grew with each run, and the rate fell with it.

| Scrub | Thousands of files a second | Search p50, ms | Search p99, ms |
|---|---|---|---|
| Off (runs 1, 3, 5) | 734, 648, 610 | 13.3, 14.4, 12.0 | 148, 152, 370 |
| At its default rate (runs 2, 4, 6) | 678, 640, 596 | 13.9, 14.5, 14.8 | 169, 168, 159 |

The medians differ by 1.2%, inside the spread. A cost of a few percent would not show here.

## Planted bugs

Caught by the simulation: the list of damaged files isn't journalled; a sector is listed without asking whether it is still the file's.
Not journalling the cursor was missed at first, because finding damage journals it too, and one leader could finish from there. The test's scrub is now slower.
No test reaches a *page* that is reused during a step. The merger reads a reported page again by itself; for the index, a false report would cost a rebuild.

## What it costs, and what is left

- The scrub is one task with one step in flight: 190 MB/s. 2 PB would take four months at that rate, and six at the default. Dealing shards out to the standbys is the next step.
- It reads nothing that only snapshots have, and lists 256 files at most.
- What `shoal check MOUNT` finds doesn't reach the status.
