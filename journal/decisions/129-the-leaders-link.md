# The leader's link, and who answers searches

All figures are single runs on separate virtual machines, at 400,000 files a second offered, without link-time optimisation. Those machines differ in speed by up to a factor of two, and we didn't always have the same ones.
Their network is a tunnel in user space. No answer was wrong.

## The problem, and how we knew

[99](099-what-a-thousand-nodes-wait-for.md) left one thing unexplained: searches have threads of their own at the leader, and were slow all the same. So we timed a bare TCP round trip during a run, by connecting to a closed port.
No code of ours is on that path.

| 240 mounts, on `59540a7` | Segments a second, in | MB/s in and out | A bare round trip: median, p90 |
|---|---|---|---|
| A store | 8,000 | 15, 8 | 2.3, 3.5 ms |
| A helping server | 10,000 | 39, 49 | 2.3, 5.8 ms |
| The leader | 62,000 | 40, 11 | **11.4, 18.1 ms** |

The column of MB/s, and the helping server's row, are from a second run on the same machines, without real-time priority.

**It seems to be packets that queue, and not bytes or threads.** A search made five round trips over that link, a retag five or more, and a batch of the journal two.

**A wrong guess:** that our real-time threads kept the tunnel from its core. With all of them at ordinary priority the round trip was still 8 to 10 ms.

## What we tried

| 240 library nodes, five servers, 12 stores | Search p50, p99 | A station's search reads | A change |
|---|---|---|---|
| [Fewer packets](117-fewer-packets-for-a-change.md), and [all four standbys answer searches](119-reading-ahead-of-two-tags.md) | 37, 203 ms | 710 KB | 31 ms |
| [The standbys grant the locks too](115-spreading-the-locks.md), with no directory dealt out | 43, 322 ms | 716 KB | 46 ms |
| **One standby answers, and is given no merge** | **26, 82 ms** | 265 KB | 23 ms |

The last row is from other machines than the first two, with ten for the nodes where those had twenty, and has other work on searches too. So not all of its gain need be this change's.

Moving searches to the standbys took them off one full link and put them on four bursty ones. A server that merges has 8 MiB in flight for each part of each job. Bare round trips there took 2 ms at the median, but up to 250,
and those machines resent 10 to 18 segments a second, where the others resent 0 to 3. And each of the four read every new chunk, for a quarter of the searches.

So the leader now chooses one standby for each `leader_searches_per_s`, and gives those, and itself, a merge only when no other server has room. When the choice changes, a standby sends its nodes on.
We didn't try fewer bytes in flight: [86](086-the-bottlenecks-after-shards.md#1-a-job-took-a-second-mostly-in-small-writes) raised that number to keep up at all.

## What it costs

- One standby's pause now holds up every node's searches, for half a lease, where it held up a share of them.
- Merging has one server fewer until the others are full. With three servers that leaves one, which [is enough](086-the-bottlenecks-after-shards.md#2-every-part-looked-at-every-run) for the peak.
- At thousands of searches a second all standbys answer, and they merge again.

## What is left

On a volume of a billion files, with retags of old files, the leader's link was full again: 50,000 to 61,000 segments a second, and 67 to 79 MB/s of cold leaves for paths. The rate held for eleven minutes, but every search
still asks the leader once, and p99 was 103 to 413 ms in each half minute away from the failover. [performance.md](../measurements/performance.md#on-separate-machines) has the run.

**Spreading the locks is the design that should end this, and it has yet to win.** So it stays off by default.

| | The leader alone | Four standbys grant locks |
|---|---|---|
| 240 mounts, empty volume: a change; sync p99 | 34 ms; 97 ms | 47 ms; 57 ms |
| Segments a second in, at the leader; at each standby | 50,000; 5,000 to 9,000 | 16,000; 31,000 to 46,000 |
| 1,000 library nodes, empty volume, second half | 560,000 files/s | 490,000 |
| The same on 1.35 billion files, whole run | 226,000 | 468,000 |
| 240 mounts there | See above | 298,000, and 53 ms a change |

The first three rows compare two builds, and the spread one lacked the work on packets and didn't deal busy directories out. In the last two the host withheld about 40% of the leader's time, so they say only that a weak leader is better off spread.
A path crosses two or three servers, each of which reads the same runs and inner pages, and the same links carry merges and searches. What should be tried next is what cured searches: lock servers that do nothing else, which takes about eight servers.
