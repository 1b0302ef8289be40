# Adding up a busy directory's stamps

Mounts now [tell of their changes, and watch](telling-and-watching-stamps.md).

## The problem

[The fix of N5](../bugs/N5-times-of-a-busy-directory.md) made a busy directory's times exact, and left two faults. A `stat` of the directory recalled every writer, so programs that call `makedirs` before each file fell from 9,000 files a second to 200.
And to spare paths that only pass through, the mount read its caller's system call and kernel stack (`fuse/passers.rs`). That was a new way of watching callers, and we had resolved to add none.

## What was built

The server that grants the lock keeps a *tally* of the stamps (`server/locks/tallies.rs`). A reader asks it, and it asks the writers, who commit nothing and keep their locks.
A writer that has answered makes no further change until it has been granted the lock again. So of hundreds of holders only those are asked that have come by since the last reader, and one that is paused after answering holds up nobody.
A node with a change under way, or a ring on the directory, makes no such promise, and is asked each time.

A first draft took a writer's answer to hold until its latest grant. With two grants on their way, that missed a change between them. An answer now holds only as of its question.

## The numbers

Files a second, on four cores and loopback, with the optimised `dev` build. Two runs of each, by turns. `f60cf6a3` has both ways, and `SHOAL_PASSERS` chooses.

| | Recall, and look at the caller | Tally, and look | Tally alone |
|---|---|---|---|
| Four nodes in one directory: `open` | 7,130; 7,670 | 8,590; 9,810 | 2,550; 3,400 |
| `stat` of the name first | 4,060; 6,200 | 6,280; 6,690 | 1,860; 2,520 |
| `makedirs` of the directory first | 280; 370 | 2,030; 2,410 | 1,690; 1,850 |
| The main job by mount, 24 nodes, 6 s | | 2,990; 3,170 | 2,140; 2,190 |
| With `--random-names --full-paths` | | 2,600; 2,710 | 1,890; 2,040 |

So the tally gains seven times where the times are wanted. It doesn't win back the 9,000, which came of a wrong answer. Without the look, each of a create's checks of permission costs a round trip or two. A real network would make that worse.

## Why there is no third way

Linux sends the same `GETATTR` for `stat` and for a check of permissions. An exact answer needs word from the writers. So a mount either tells the two apart, or pays for both. These were rejected on paper:

| | Why not |
|---|---|
| After the node's own change, answer "now" and store that as its stamp | It serves the first `GETATTR` of a create, but not the next two, nor the link count |
| Answer "now" only in a streak of the node's own changes | Two calls of `stat` just after the last change differ. That is N5 with a shorter window |
| Give the attributes a timeout, and have the kernel mark only the times as stale, by a change that changes nothing | Between the two, a `stat` goes by the cached times. All writers would have to stand still for each node's each timeout |
| Writers tell the server of every change | A round trip for each file of the library, and a ring's calls have returned already |

## The choice

The tally alone, so that no caller is watched. Its cost is the last column. A path through a busy directory also waits a lease for a node that dies between a change there and the next reader.
A time or link count can show a change that is then lost with its node, unsynced.

`crowds::a_busy_directorys_times_are_added_up_with_no_recall_and_miss_no_change` holds the sums, through a failover. N5's tests are unchanged.

## Most of that cost was a directory with one writer

We took the main job's loss to come of its shared directories. An independent measurement found it with none. One visitor makes a writer's own directory busy, and its stamps then keep it so.
A node that makes four changes with none by another between them now takes the directory exclusively. The main job by mount, with 8 nodes for 4 s, one run each:

| | Files a second | Requests for locks, for 1,000 files |
|---|---|---|
| Tally and look, with nothing lent | 5,510 | 84 |
| Tally alone, with attributes and names lent | 3,620 | 864 |
| The same, and an only writer takes its directory (this build also has cheaper opens) | 7,590 | 148 |
| That, with `--random-names --full-paths` | 6,220 | 164 |

Directories that several nodes do write at once still pay as in the first table.

## Rings made it quadratic

All the figures above are of 24 nodes or fewer. With 240, the main job under `shoal run` made 39,000 files a second, half of what `96f414a` makes, though the ring itself had become twice as fast.
A node with a ring's lease on a shared directory could make no promise, so the leader asked every such node at each check of permissions by any other.

A lease now ends if it hasn't been used since the last question. We tried other numbers of questions, with 160 nodes on 22 cores for 10 s, in the `dev` build:

| Questions that an unused lease outlasts | Files a second |
|---|---|
| Any number, as before | 27,657 |
| 64 | 25,399 |
| 16 | 38,085; 34,704 |
| 4 | 45,720; 47,064 |
| **1** | 59,700; 53,385; 51,714 |
| None, used or not | 52,471; 60,368 |
| `deab913e`, with no tally | 46,643 |
| 1, with `--shared-percent 0` | 188,584 |

We kept 1, so that a program that fills a shared directory keeps its lease beside a reader. That case wasn't timed.

**The last row is the next step.** The 5% of files that go to shared directories take about two thirds of the job's time. Most find no lease, so they go through the mount, whose checks of permissions each need a tally.
A ring needs no times. If it could ask its node for a lease directly, those files would need no tally at all.
