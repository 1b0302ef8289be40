# Round trips and wake-ups

## The problem

After [30](030-the-first-bottlenecks.md) the main job ran at a quarter of what a do-nothing mount can, and search p99 was over 100 ms at any rate.

The figures here are from 60 nodes on a quiet 8-core machine, which is as crowded as 240 on 32 cores but has four times the searches for each core.
That machine's speed drifted by half within minutes, so only neighbouring runs are compared. [The table](../measurements/performance.md) is for 32 cores.

## Where the time goes

Profiled by mount, 20 s into a run. Our first three profiles caught the audit instead of the run, and blamed searches for everything.

| | Share |
|---|---|
| The mount's thread: 15 in the kernel, 16 in transactions, 13 between the two | 44% |
| The writers, nearly all in the kernel | 21% |
| A node's other threads: locks, searches, commits | 17% |
| Server, store | 10%, 7% |

So two thirds go on the eight requests of a file, and the kernel decides how many there are. The same requests cost 140 µs a file with 8 mounts
and 270 with 60, because each then starts with another process's caches.

## What didn't help that

| Guess | Files a second in own directories, against neighbouring runs |
|---|---|
| The kernel's `wake_here` switch for FUSE | 24,200 against 26,800 |
| Pinning a mount and its writers to one core; and in one scheduling group, to get whole time slices | 26,200 against 26,800; 41,700 against 41,300 |
| The mount's thread real-time, pinned | 22,200 against 26,800 |
| The mount's thread at idle priority | 27,800 against 26,800. It could be starved while it holds the node's mutex |
| Huge pages for the code | 41,600 against 41,300 |
| Huge pages for the heap too | 42,700, for twice the memory and three times the sync p99. It was our own allocator that had refused them before |
| Eight writers a node | 26,400 against 26,800 |

## A retag was thirteen round trips

Five locks, and for each a read of a leaf and some runs, one after another. We thought of sending a retag to the server to do, but then the server
writes items, and has a log of its own. Instead it *reads*: a request for one name or one inode comes back with its items, and with the lock and the inode
of the file that the name leads to (`server/locks/looks.rs`). A path costs a round trip for each directory, and the store's reads fell from 7.9 to 3.5 for 100 files.

We expected that to halve a retag. On one machine it gave 3% by library and nothing by mount: the server now did the reads, and recalls hadn't fallen.
A count of them by kind showed why. In a run of 20 s each directory is visited every two seconds, so most visits meet the last visitor's lock. That share
falls as 1/time, and short runs overstate it. Giving passers-by write locks on names and directories, to spare a deletion its round trip, only made more recalls.
We keep the looks for the 2 ms round trips of separate machines, where we have not measured them alone.

A library call that makes a file whole, with its contents and tags, and a cheaper open set then took the library from 75,000-84,000 to 110,000.

## Threads that wake one another

Two more threads in the server made everything *slower*, by 10%. A work-stealing runtime wakes a second thread for most messages, and waking a real-time
thread interrupts a core and spoils its caches.

| Server and store have | By mount | By library | Server µs a file, by mount |
|---|---|---|---|
| Four threads that steal work | 15,600, 15,600 | 81,000, 84,000 | 62 |
| One thread | 17,900, 19,000 | 110,000, 110,000 | 31 |
| Four, each with its own connections | 17,400, 17,400 | 84,000, 84,000 | 47 |
| One, keeping the locks itself | 18,200, 18,300 | 123,000, 115,000 | 32 |
| One, with no real-time priority anywhere | 20,600 | 122,000 | 24 |

So each thread now has its own connections, and the server fills one with 64 nodes before it uses the next. The task that kept the locks
([30](030-the-first-bottlenecks.md), item 2) is gone again: it was one more wake-up. Real-time priority costs 10% and stays, since without it search p99 was 320 ms instead of 54.

## A search waited for a core fifteen times

Its work is about 8 ms, and its median was 37. It passed between ordinary and real-time threads for each step, found its thousand hits in several
batches of a dozen round trips each, and took a further request to hear that it was over. Now the first answer is worked out in one place and one batch, and
ends with its last hit. The median went from 36 to 21 ms, and p99 from 151-169 to 57-59.

## On separate machines

240 mounts on 20 machines, three stores, a server with 8 cores. One run of each, unpaced.

| Change | Files a second | What we saw |
|---|---|---|
| | 191,000 | The lock table's mutex was held 60% of the time, half of that to list a grant's runs and leaves |
| Grants are filled in as they are written, under no mutex | 237,000 | Pings to the server took up to 327 ms. Its real-time merging threads starved the machine's network, and looks queued behind a merge's megabytes |
| Fewer of those threads, and connections of their own for looks | 309,000 | Merging falls behind: 13 s for a round of 6 s |

Merging kept up in none of the three. It does at 200,000 a second, where a round takes 2.5 to 3 s of every 3.3.

What is left there is the server's one network link. It carries every lock, every run, every chunk and every rewritten leaf, and a round writes its leaves
into some ten thousand scattered holes, a request each. Handing merges to a standby server would take about half of that away. We have not built it.

With a machine for each of the 240 nodes the leader did worse: at 200,000 a second merging fell 30 s behind, and a sync took 131 ms at the median instead of
a few round trips. Those machines are joined by tunnels, and the leader's had 245 to keep. In a later run at 120,000 a second they and the kernel took about
as much of its CPU as the server did, and the host withheld a sixth.

### Paced runs, and a lost leader

Single runs, on about `8e1d90f` to `500ce84`, so before compaction was [made faster](040-compaction-that-keeps-up.md). Round trips took 2 to 3 ms, and processors differed by up to a factor of two. Stores and servers had 8 cores each.
A writer retags only files of its own machine, so with a machine for each node the job is easier than it should be.

| Machines for 240 mounts | Offered | Files a second | Merge lag | Sync p99 | Search p50, p99 |
|---|---|---|---|---|---|
| 20 of 8 cores; 3 stores | All that is taken | 309,000 | **28 s, growing** | | p99 781 ms |
| | 200,000 for 60 s | 198,195 | 6.3 s | 314 ms | 62, 376 ms |
| | The same, and the leader's machine is cut off and loses power | 197,557 | Back to normal in 15 s | Longest 3.5 s | Longest 3.5 s |
| 240 of 1 core; 4 stores | 200,000 for 30 s | 194,546 | **30 s, growing** | 976 ms | 320, 804 ms |

The stall at a failover missed its 3 s. In one more run on 240 machines, whose reports were lost, a new leader took 3.6 s just to load its state; it has since been taught to [read less of the journal](049-the-journals-horizon.md).
