# Where the main job's time goes, at full size

## The question, written before any machine was started

The next changes are chosen for speed, and all our profiles are of one crowded machine. **With 240 mounts on machines of their own and 3 billion files, are the machines busy, waiting for each other, or waiting for a few slow ones?**
32 cores can't say: they hold neither the rate nor the volume, and have no network. The cluster is the smallest that has held the job before: 36 stores of 2 cores, 11 servers of 8, and 24 machines of 8 with ten mounts each.
We guess that syncs and searches wait for the slowest store, and that writers by mount wait for shared directories.

## The answer

**They wait, for lock servers and stores whose machines are slow.** In the main job no role's machines averaged over 43% busy, and no disk over 11%. Writers spent nine tenths of their time in the one call in a hundred that changes an old file.
The job was missed by far: 295,000 files a second under `shoal run`, with search p99 at 776 ms and sync p99 at 366. None of 84,152 answers was wrong.

## How it was measured

The build is `23ed53b1`, which has the code of 0.3.0, without link-time optimisation. It ran with TLS and default settings, on Linux 7.3 and AMD EPYC.
The machines are virtual and joined by tunnels in user space. **Their hosts were crowded:** they withheld 10 to 25% of a typical machine's time, and up to 70% of some. That is *stolen* below.
So these runs can't be compared with [earlier ones](separate-machines.md), and don't say whether 0.3.0 is slower. They do show what slow machines cost.

Each column is one run, in this order, on one volume. The volume wasn't checked afterwards, and no machine was made to fail.

    shoal bench fill --config C --files 3000000000 --nodes 3 --total-nodes 72 --first-node K
    shoal bench ingest --mounts /mnt/s/* --via preload --rate 400000 --secs 240 --change-earlier --meet … --total-nodes 240 --first-node K
    bench/record-machine.py ROLE --metrics PORT… --peers HOST:PORT… > NAME.jsonl      # on every machine, throughout
    bench/where-time-goes.py BEGAN ENDED *.jsonl

## The table

| | The fill | `shoal run` | Mounts | Library |
|---|---|---|---|---|
| Offered | 3 billion files | 400,000 a second, for 240 s | The same, for 90 s | The same, for 60 s |
| **Made, a second** | 1,336,000 | **295,000** | **88,500** | **269,000** |
| **It took** | 2,245 s | 240 s | 90 s | 60 s |
| **The limit** for as many files | 520 s | 82 s | 20 s | 20 s |
| Times the limit | 4.3 | 2.9 | 4.5 | 3.1 |
| Half had finished at | 2,177 s | 176 s | 40 s | Not recorded |
| 90% | 2,219 s | 199 s | 52 s | |
| The last | 2,245 s | 238 s | 88 s | |
| **The long tail** | 26 s, 1% | 39 s, 16% | 36 s, 41% | |
| Sync p50, p99, ms. The limit is 8 | | 94, **366** | 48, 226 | 55, **319** |
| Search p50, p99, ms. The limit is 17 | 60, 488 | 163, **776** | 43, **391** | 57, **474** |
| Reading another node's file, p50, p99, ms | | 256, 1,476 | 213, 1,073 | 119, 716 |
| **A writer's time,** % (and ms for one call): own files | | 3 (0.05) | 21 (1.2) | 5 (0.09) |
| Shared files | | 4 (1.3) | **56** (60) | 5 (1.9) |
| New directories | | 1 (25) | 1 (63) | 1 (18) |
| Retags and deletions | | **92** (149) | 22 (119) | **90** (159) |
| **Nodes' machines,** %: computing, stolen, idle | 15, 10, 76 | 23, 17, 62 | 43, 16, 42 | 13, 12, 76 |
| The leader | 18, 20, 63 | 26, 21, 52 | 21, 27, 51 | 23, 21, 56 |
| Lock servers | 10, 20, 71 | 26, 24, 50 | 21, 29, 50 | 18, 33, 49 |
| The searching server | 36, 22, 42 | 24, 38, 37 | 21, 20, 60 | 23, 13, 64 |
| Merging servers | 21, 9, 71 | 18, 11, 73 | 11, 13, 77 | 17, 16, 68 |
| Stores | 20, 15, 66 | 25, 17, 58 | 20, 15, 66 | 26, 20, 54 |
| Of all computing, sending: the tunnels and interrupts | A quarter | A quarter | A seventh | A third |
| Stores' disks busy, % | 7 | 10 | 7 | 10 |
| The busiest link, MB/s; thousand segments a second | 118; 80 | 65; 78 | 31; 53 | 58; 62 |
| A mount's waits, ms in a second: locks, reads | | 418, 133 | 161, 42 | |
| Its waits for space, commits, the backlog, its lease | | Under 2 | 0 | |
| **Why the last were last** | Slower machines: 18 to 21% stolen, against 3 to 6 for the first | A slower machine: 51% stolen, against 9 | Slower machines: 34 to 46% stolen, against 2 | |

**The limit** is the time in which the role that fills first would have done this run's work, if none of its cores had been idle. It takes the processor time for a file as measured, and leaves the stolen time stolen.
That role is the merging servers in the fill, the lock servers under `shoal run`, and the stores by library. The searching server is left out, since its work doesn't follow the files. Waiting mounts spin, so their limit is from the last run below: 418 µs for an own file, on 167 cores.
Less work for a file would lower each limit further. A request's limit is its fewest round trips at the median bare one of 3.4 ms: two and a flush for a sync, and five for a search of old files.

**Finishing.** A run lasts a fixed time, so a mount has *finished* once it has made as many files as the slowest made in the whole run. The shares of time are over the whole run, since all mounts write until its end.
Library nodes serve no metrics. Their slowest made 894 files a second, and their fastest 1,338.

## Pushed further

| | Files a second | Sync p50, p99, ms | Search p50, p99, ms | What it waited for |
|---|---|---|---|---|
| `shoal run`, unpaced, 60 s | **142,000** | 79, 324 | 90, 535 | Changes took 282 ms. Two lock servers had 51 and 56% stolen, and bare round trips of 15 and 25 ms |
| Library, unpaced, 60 s | 371,000 | 44, 335 | 95, 560 | Changes, 80% of the time |
| `shoal run`, 500 searches a second, 45 s | 193,000; 94,000 in the third quarter | 285, 1,385 | **2,556, 49,414** | It collapsed, and refused no search. One store had 70% stolen. The stores' threads for I/O ran on 1.7 cores, and queued for 14.8 |
| `shoal run`, random names, one shared directory, 45 s | **32,500** | 484, 1,049 | 63, 465 | The leader, with 68% stolen and bare round trips of 65 ms. It granted all locks |
| `shoal run`, unpaced, no changes, 45 s | 397,000; 728,000 in the best quarter | 415, 1,068 | 86, 826 | The same leader, for locks (1,000 ms in a second) and space (330). Merging fell 14 s behind, on servers that were 84% idle |
| Mounts, unpaced, own files only, 45 s | 360,000 | 223, 460 | 44, 190 | **Nothing: the nodes' machines were full.** Of 150 busy cores, the mounts' one thread had 89. Two thirds of all was the kernel's |

## What it says to do

1. **Choose servers by their speed.** In the last three runs the leader had 65 to 68% stolen, and nine servers were mostly idle. It was never replaced. In the earlier runs one or two of the five lock servers had about half stolen, and a path crosses several.
   The same job made 295,000 files a second in one run and 142,000 minutes later, while the lock servers' stolen time rose from 24 to 34%.
2. **A change of an old file must take far fewer round trips, or not hold its writer up.** At 400,000 a second a writer has 120 ms for 100 files and one change. The change alone took 149 ms, which is over 40 median round trips.
   [The table of costs](../../docs/internals/costs.md) counts 5 for an old file, and 21 for a fresh one. So the rest is queueing, or round trips to the slow machines. The library is no quicker, so FUSE and the journalled `open` aren't the main cause here.
3. **The locks didn't spread when the leader most needed it.** It took them back at the start of the third run from the end, and kept them for all three. By reading, it spreads them only above `leader_locks_per_s` and while no node is silent. A starved leader may never see either. We didn't find out which it was.
4. **By mount, shared directories come first,** at 60 ms a file. After them the processor is the limit: own files alone fill 192 cores at 360,000 a second, so the day by mount needs less work for a file, or more cores.
5. **Searches need a bound on their queue.** Ten times the usual searches halved the writers' rate, and waited for up to 56 s.
6. **The fill is throttled by one tier's compaction.** `compact_fan_in` was over its limit at 99 of 107 looks, while the merging servers were 71% idle. Each higher tier has one job at a time.
7. **Merging can fall behind on idle servers,** when the leader is slow. That may be the stall that the library's peak shows on one machine.

## Wrong guesses, and what isn't known

- We expected shared directories to limit `shoal run` too. They take 4% of its time.
- We expected the slowest store to set the pace. The slowest lock servers were as slow to reach, and writers waited three times as long for locks as for reads.
- **A mount's metrics explain only 550 of the 1,830 ms in each second that its two writers spend in changes.** The rest has no `cause`. By reading, it is the locks that a mount fetches for a whole path, and the journalled `open`. Give those a cause before working on them.
- No sync was traced step by step, so its 94 ms aren't divided between the stores, the leader and the node.
- A mount that is idle cost 8 to 9 ms of processor a second, with a scrape of its metrics every two.
