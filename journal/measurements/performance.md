# Performance

**Each figure here is of the build that made it, and all are from before the latest fixes of correctness.** Since those, the main job makes 0.53 times as many files by mount and 0.39 times as many under `shoal run`.
By library it makes as many, but search p99 is 2.3 times as long, as it is by mount. [The journal](bug-costs.md) has those runs.

The main job is tagged ingest under search; [the journal](../decisions/001-the-main-job.md) defines it. Nothing here is extrapolated.
Every answer was checked and none was wrong. Two half-hour runs that failed left no verdict on their answers. Every volume on one machine checked clean; those on separate machines only where that is said.

Unless said otherwise, everything ran on one 32-core virtual machine: nodes, writers, three servers and the store, with TLS, real flushes,
and the store's files on ext4 on a virtual disk. Each section names the commit that it was measured on. Our 8-core machines differ in speed by a factor of two or more, so compare
only within a table.

The next four sections are the latest here. The rest was measured before the main tree had shards, and says on which commit.

## Merging at the customer's peak

    shoal bench ingest --dir D --nodes 240 --via library --secs 180 --rate 400000

Default settings, and the build of "Have the node read the index itself in the Python test of searches that are cut short", or one from the hour before it. Each figure is one run. Misses are bold.
*Separate machines* are virtual ones, whose hosts withheld up to a third of their time now and then: servers and clients of 8 cores, a round trip of 2 ms, and no link-time optimisation.
[running.md](../../docs/internals/benchmarks.md#the-main-job-on-several-machines) has their commands, and [the journal](../decisions/086-the-bottlenecks-after-shards.md) each bottleneck in turn.

| Work | Before | Target | Measured |
|---|---|---|---|
| One machine, 240 library nodes, 400,000/s | Lag 41 s, slowed to 278,000 | Held; lag under 10 s; sync p99 250 ms | Held for 180 s; lag 3.2 to 3.9 s; search p99 79 ms; sync p99 **490 ms**. Three runs on machines whose memory had never been touched also held the rate, but with lag up to **20, 29 and 33 s** ([why](../decisions/086-the-bottlenecks-after-shards.md#7-a-lag-that-was-the-machines)) |
| With `--random-names`, 100 s | | Likewise | **366,000**, and 396,000 at best; lag 3.7 s; sync p99 **356 ms**. Without link-time optimisation |
| Unpaced | 783,000, then 298,000 | Settles at 700,000; lag under 10 s | 569,000, 701,000, 712,000 and 735,000 in the quarters of 75 s, without link-time optimisation; lag 3.8 s |
| Separate machines, 240 mounts, 400,000/s for 10 minutes | Fell behind | Held; no server over half busy | **381,000**; lag 3.5 to 3.9 s in every minute; sync p99 233 ms; search p99 **390 ms**; the leader **60%** busy, the others 14 to 18%. Writers waited for their retags, 78 ms each, and never for merging. A checker was reading the same 32 stores meanwhile |
| The leader's machine loses power at the peak | 3.5 s, at half the peak | Syncs stall under 2 s; lag normal in 30 s | **2.2 s**, and **3.4 s** on 3.5 billion files; lag normal within 10 s |
| A helping server's does | | No stall | None by library. In the run on 3.5 billion files, syncs took up to **1.6 s** at that moment |
| Draining a held backlog there | About the peak | 3 times the peak on one server; four servers 3 times one | 3.7 times the peak; four are **2.4** times one |
| Merging's cost for a file, tenth minute to eightieth | 481 bytes, to 833 | Within 20%; never above 481 | 354 to 398 bytes; 4.5 to 5.4 µs ([method](../decisions/084-merging-as-the-job-ages.md)) |
| A cold `stat` with over 10,000 runs waiting | 1.1 to 1.3 times as long | No worse | 0.6 ms, against 1.0 before the hold |
| The server's memory, by library | 2.6 GiB | No worse | 1.6 GiB in the alternate runs below; 3.4 GiB on 3.5 billion files |
| Bytes kept for an empty file | 52 | No worse | **85**. Shards left it at 51; the rest is [the leaves' digests](../decisions/080-a-digest-in-front-of-each-leaf.md), for searches |

## The main job now

Run alternately for 20 s on one machine that ran nothing else, with 240 nodes and no pacing. More files a second make longer queues, so syncs by library take longer.

| | Files a second | Search p99 | Sync p99 | Longest lag |
|---|---|---|---|---|
| By library: `b80757e` | 427,000; 486,000; 488,000 | 149; 171; 199 ms | 236; 159; 177 ms | 5.8; 6.3; 5.9 s |
| `d0aa2b6` | 729,000; 727,000; 769,000 | 178; 170; 204 ms | 643; 646; 647 ms | 3.4; 3.4; 3.6 s |
| By mount: `b80757e` | 70,600; 68,700; 75,200 | 124; 108; 119 ms | 68; 69; 67 ms | 3.6; 3.7; 3.6 s |
| `d0aa2b6` | 67,600; 68,500; 76,300 | 44; 44; 40 ms | 72; 69; 67 ms | 3.2; 3.3; 3.1 s |
| By [`shoal run`](../../docs/fast-ingest.md), one run of `d0aa2b6` | 285,000, and 343,000 at the end | 124 ms | 194 ms | 3.3 s |

The ratios of the medians are 1.50 by library and 0.97 by mount. On another machine an earlier build made 877,000 to 897,000 by library, against 487,000 to 521,000 for `b80757e`.
That is a ratio of 1.73. Run alternately for 15 s without link-time optimisation, that earlier build (`59540a7`) made 415,000, 626,000 and 617,000, and `cdfc5aa` 582,000, 590,000 and 531,000.
So **on one machine the library has lost about 6%.** In the same runs, unpacking 8,758 names on one mount went from 4.0 or 4.1 s to between 4.3 and 4.6. We haven't profiled either.

The fixes of wrong answers between `59540a7` and `6442ab3` cost `shoal run` 3 to 10%, and mounts 1 to 6%. These runs were alternate too, for 15 s, without link-time optimisation:

| Files a second | Before the fixes | After |
|---|---|---|
| By mount | 56,189; 66,986; 65,269 | 55,602; 65,509; 61,320 |
| By `shoal run` | 214,022; 276,094; 261,205 | 208,601; 249,647; 240,613 |
| By library | 503,464; 732,142; 644,989 | 668,710; 736,358; 667,712 |

The runs on separate machines have [a section of their own](#on-separate-machines).

Ten minutes of `shoal bench faults` at 240 mounts had 193 faults, no wrong answer, no lost sync and a clean volume. The longest stall was 10.8 s.

## The rare operations, and searches

    bench/rare.py target/release/shoal D             # the rows with a star
    shoal bench ingest --dir D --nodes 240 --via library --secs 20

One run each of `d0aa2b6`, on a machine that ran nothing else. Rows with a star are of `bb5aff6` without link-time optimisation, on 64 nodes (32 to retag), for about 7 s a rate.
*Before* is from earlier builds on other machines. Misses are bold.

| Work | Before | Target | Measured | In the way |
|---|---|---|---|---|
| Processor time for a file by library, against `--change-percent 0` | 1.5 to 2.6 times | 1.25 times; 1,200,000 files/s | **2.1, 2.1, 2.0 times**: 41, 42 and 39 µs against 20. **727,000 to 769,000** files/s, against 1,471,000 | [A change's locks and packets](../decisions/117-fewer-packets-for-a-change.md) |
| `--random-names --full-paths`, by mount* | 67% | 85% | 89%: 61,400 of 69,200 | |
| Random names in 2,000 shared directories; in one. By mount* | | 50% of own directories | **21%; 38%**, of 89,200 | [Six requests from the kernel, and a round trip](../decisions/125-what-a-busy-directory-costs-a-mount.md) |
| The same by library* | | 25% | **3%; 5%**, of 1,389,000 | [A round trip for each name](../decisions/094-directories-that-many-nodes-share.md) |
| Retagging all over 100 million files* | 11,000/s | 200,000/s | **86,100** by number, **42,400** by path, **24,600** one at a time; lag 2 s at most | [A lock and a leaf for each file](../decisions/124-tags-in-bulk.md) |
| `shoal search \| shoal tag set`, on one mount* | 5,000 to 12,000/s | 50,000/s | 97,200 for whole directories; **33,500** for one file in 45; **20,100** for one in 225 | [The node's one thread for messages](../decisions/124-tags-in-bulk.md) |
| `ls -f` of 200,000 names that 63 nodes are filling* | 12 s | 2 s; writers keep half their rate | 0.9 s; they keep 92% | |
| `ls -l` of them* | | 20 s; likewise | **Unfinished after 30 s**, whether writers add 3,200 names a second or 33,000; they keep 96% or more | [Six requests from the kernel for a file](../decisions/125-what-a-busy-directory-costs-a-mount.md) |
| A search for a station at 400,000 files/s, with about 140 paths | 160 reads, 1.3 MB | 4 round trips; 200 KB | **5.6** round trips on average; 143 reads; **300 KB**. Unpaced, **6** and **394 to 426 KB** | [Levels of pages that aren't cached](../decisions/120-searches-away-from-a-busy-leader.md) |
| Search p99 at 400,000 files/s, for 60 s | 88 to 159 ms | 25 ms | **35 ms**, and 6 at the median. Sync p99 150 ms; lag 3.4 s | [A flat profile](../decisions/120-searches-away-from-a-busy-leader.md) |
| Reading another node's new file in that run, p99 | 340 to 650 ms, on separate machines | 50 ms, there | **133 ms** | [The writer must commit and give its lock back](../decisions/092-giving-back-sooner.md) |
| 1,000 library nodes against 240, for 20 s | About half; search p99 1 s | 80%; 100 ms when paced | **65%**: 474,000, with search p99 538 ms. Paced at half that: **138 ms**, and sync p99 416 ms | [A file takes half as much processor time again](../decisions/099-what-a-thousand-nodes-wait-for.md) |
| No real-time priority, paced at 577,000 (three quarters of the best) for 40 s | Unpaced: search p99 347 ms, lag 12 s | The main job's limits | Held after the first quarter; search p99 52 ms; sync p99 130 ms; lag 3.9 s | |

## Everyday programs

    bench/programs.py target/release/shoal DIR       # this table
    bench/everyday D/mnt/0 D/mnt/1 LOCAL_DIR
    bench/count-requests.py D/mnt/0                  # requests for each file, and the time of each

On `d0aa2b6`, on machines that ran nothing else; one run each unless more are shown. *Before* is from earlier builds on other machines. Misses are bold.

| Work | Before | Target | Measured | In the way |
|---|---|---|---|---|
| The main job under `shoal run`, 240 nodes, offered 400,000/s for 300 s | | Held, within its limits | **323,000**; search p99 **208 ms**; sync p99 **924 ms**; lag 6.0 s | [A file takes 96 µs, so 32 cores are too few](../decisions/126-where-a-rings-time-goes.md) |
| The same unpaced, for 20 s | | 70% of the library | **37%**: 285,000 of 769,000 | [The writer's system calls; retags and shared directories go by mount](../decisions/126-where-a-rings-time-goes.md) |
| One process under `shoal run`: `tar --xattrs -x`, `rsync -aX`, Python. Medians of three, with 10,000 files | 4,000 to 7,000 files/s | 10, 5 and 5 times the mount; `tar` within 1.5 times ext4 | 15, 7.4 and 9.5 times: 21,300, 8,100 and 21,700 files/s. `tar` takes 0.7 of ext4's time. The mount made only 1,100 to 2,300 here. Once with 2,000 files: 12, 6.3 and 5.2 times | |
| The main job by mount, against `bench ceiling` | 41% | 60% | **43%, 44%, 49%** of 157,000; 62% in own directories | [8.8 requests from the kernel for a file](../decisions/103-the-requests-of-a-new-file.md) |
| `everyday` against a warm local disk, with no preload | Mean 7.6; worst 123 | Mean 3.5; none over 30 | Mean **5.5**, against 7.7 for `b80757e`. **Two** over 30, against six: the followed append **130**, `chown -R` **39** | [Three or four requests for a file](../decisions/102-no-readdirplus.md) |
| Appending under another node's `tail -f` | | 5 times as fast | 7.7 times: 3.1 s, against 24.1 for `b80757e` | |
| `everyday` against MooseFS | Slower in 15 jobs of 46 | Faster in all that don't rest on its stale caches | Slower in **11**; 0.70 of its time on average. We haven't shown which rest on its caches | [Data is cached in the node, so each read is a request](../decisions/100-a-cache-of-data.md) |
| Reading files of 4 KiB that another node wrote, by mount | 39 MB/s | 5 times that | **77, 73, 83** MB/s, against 37, 37, 37 for `b80757e`. On another machine **67, 66, 72**, and on a third **61, 62, 64** (`bb5aff6`, no link-time optimisation) | [The requests of each file](../decisions/100-a-cache-of-data.md) |
| 1,000 mounts on one machine, for 15 s | 34,000 to 39,000 files/s | They fit | They do, and the largest node took 32 MiB. But only 22,700 files/s; search p99 698 ms; sync p99 3.1 s | Not profiled. The host withheld nearly two cores |

The eleven, as multiples of MooseFS's time: a NetCDF series 6.5, `cat` again 6.4, `read` in bash 3.5, the followed append 3.0, HDF5 slices 2.8, `md5sum` 2.2, a NetCDF read 1.7, rereading a CSV 1.4,
SQLite's commits 1.3, `memmap` 1.2, and the first `cat` 1.0.

`bench/everyday` times 46 jobs of real programs, and compares what they print. `@B` is on the node that didn't write the files. These runs used `PARTS="fs kernel net scripts"`: 5,262 names and 87 MB.
The two builds ran once each, on two machines with like local times. **Making and removing small files was slower than before.**

| Seconds | Local | `b80757e` | `d0aa2b6` |
|---|---|---|---|
| untar | 0.251 | 1.58 | 2.91 |
| rsync -a in | 0.560 | 3.06 | 4.20 |
| rm -rf | 0.126 | 0.77 | 0.97 |
| find @B | 0.019 | 0.28 | 0.13 |
| ls -lR @B | 0.050 | 1.71 | 0.91 |
| grep -r cold @B | 0.084 | 1.90 | 1.91 |
| grep -r a third time @B | 0.075 | 1.87 | 1.06 |
| chown -R, seen by B | 0.031 | 2.52 | 1.22 |
| git status @B | 0.016 | 0.68 | 0.26 |
| cat 512 MiB @B | 0.047 | 0.65 | 0.60 |
| fio 4k direct, depth 16 @B | 0.130 | 2.98 | 0.32 |
| netcdf read @B | 0.177 | 2.48 | 0.65 |
| netcdf series @B | 0.124 | 5.88 | 1.02 |
| sqlite query @B | 0.096 | 11.62 | 1.68 |
| sqlite 300 commits | 0.332 | 3.96 | 3.80 |

`fio` finds its file in the cache: asynchronous reads still go to the disk one at a time. A mount's cache of data takes up to 1 GiB as it reads, beyond what it takes in the main job.
The journal also tells of [owners and appends](../decisions/101-owners-and-appends-that-others-watch.md), [walks through a tree](../decisions/127-fetching-ahead-of-a-walk.md) and [NetCDF's reads](../decisions/128-reads-that-drift-forwards.md).

## The targets

    bench/targets.py target/release/shoal D

Three runs of each on `a7f4561`, in the order they ran, on machines that ran nothing else; their hosts withheld some time, most in the first. Rates are durable files a second.
Rows that say *below* were measured later, on eight cores, and have sections of their own. Misses are bold.

| Work | Target | Measured |
|---|---|---|
| The main job, 240 mounts, 300 s | 400,000; last quarter within 10% of the best | **77,109, 86,091, 90,957**; last quarter within 5%. Search p99 90, 79, 64 ms; sync p99 102, 97, 76 ms; lag 5.1 s at most |
| The same for 60 s | | 55,656, 79,218, 87,471. Search p99 **2,707**, 88, 76 ms; sync p99 **2,628**, 81, 72 ms; lag 9.4, 4.1, 4.0 s |
| Paced, 20 s | At 400,000: search p99 100 ms, sync p99 250 ms, lag 10 s, no refusals | Mounts can't reach it. At 60,000: search **106, 104, 103 ms**. By library at 400,000: search **132, 107, 142 ms**; sync 142, 96, 210 ms; lag 5.9 s; no refusals |
| Mounts in their own directories, 10 s | 60% of a do-nothing FUSE file system | 64%, 68%, 65%, of 150,000 to 167,000. [An earlier build](../decisions/030-the-first-bottlenecks.md#the-comparison-at-the-time) missed it once, on a faster machine |
| By library, 240 nodes, 20 s | 1,000,000 | **374,690, 470,444, 539,707**, still rising; search p99 244, 180, 157 ms |
| The same with empty files in own directories | 3,000,000 | **2,387,734, 2,549,558, 2,241,263**, level; sync p99 1.1 s |
| 1,000 mounts, 15 s | 80% of the rate at 240 | 33,936, 39,084, 39,458: **44%, 45%, 43%** of the long runs; search p99 1.3 to 1.5 s |
| 1,000 library nodes, 15 s | Likewise | 122,167, 202,296, 245,613: **26%, 43%, 52%** of the median above |
| 240 mounts in one directory, 15 s | 100,000, and 25% of own directories | **76,509, 82,147, 84,392**, which is 72 to 87% (of a rate from another machine) |
| Random names in directories of a million | 50% of the serial rate | 57 to 71% (below). All nodes in *one* directory: 57% by mount, **20%** by library |
| Retagging all over | 50,000 a second | **11,185, 11,199, 11,126** by 240 library nodes, beside twice as many new files, with lag at 3.2 s. Merging alone can take 50,000 (below). [In bulk](../decisions/124-tags-in-bulk.md#measured) a retag costs the leader an eighth as much |
| Reading what another node has just written, in the main job | p99 50 ms | **156, 158, 131 ms** in the long runs |
| One process that syncs every file | 1.5 times two flushes and a round trip | **1.53**, 1.49, **1.73** by mount; 1.21, 1.28, 1.49 by library (below) |
| Large files; files of 4 KiB | 70% of the store's bandwidth | 73 to 114%, but as little as **33%** on eight cores. Small files by library **66** to 75% written and **23 to 29%** read, by mount **6%** at most (below) |
| Bytes for an empty file | 100 kept, 600 written | 52 and 258 (below) |
| Leader killed; paused | Syncs and searches stall under 3 s | At worst 1.86, 1.82, 1.91 s; 1.91, 1.92, 1.88 s. Lag never passed 3.6 s |
| One node killed | Nobody else notices; those who need its locks wait under 5 s | The longest sync took 0.57, 0.32, 0.25 s, as without. Those who need it wait up to 4.3 s (below) |
| Memory | Node 128 MiB, server 4 GiB | The largest in these runs: 84 MiB and 2.6 GiB |
| On separate machines | 400,000 | **150,000** with a flat backlog for 32 minutes. An earlier build held 200,000 for only 21 ([archive.md](archive.md)) |

## Against the baseline

    shoal bench ingest --dir D --nodes 240 --secs 60

Three runs of each, alternately, on a machine that ran nothing else. The baseline needs `--set pool_bytes=64GiB` to
run at this size at all, and lost its leader in two of its runs.

| | Files a second | Search p99 | Sync p99 |
|---|---|---|---|
| Baseline (`0c03e92`) | 61,738, 68,876, 73,911 | 1,642, 1,821, 1,306 ms | 210, 386, 707 ms |
| `dbcb282` | 83,402, 93,589, 94,331 | 79, 69, 65 ms | 75, 72, 68 ms |

The ratio of the medians is 1.36, and 1.28 without the first quarter, in which the baseline is slow. Three things got worse. The endless
scan fell from 39,000 paths a second to 21,000, since it now gives way to short searches. The server grew from 1.0 to 1.7 GiB, and the longest merge
lag from 3.0 to 4.2 s.

## What is in the way

**By mount, the kernel.** A file is about eight FUSE requests, and a file system that does nothing with them makes 150,000 to 265,000 files a second on these machines. Of our
336 µs of CPU for a file in those runs, 100 are in the writer's system calls, 201 in its node, 22 in the server and 13 in the store. Two thirds go on those requests,
each of which starts with another process's caches. Most of the rest is the locks of the one file in twenty that goes into a shared directory, and of retags.

**By library, those locks.** Without shared directories and retags a file costs its node 9 to 13 µs, and with them 26 to 35 (`accda3e`, 60 nodes on eight cores).

**On separate machines, the leader's network link,** which carries every lock, run, chunk and rewritten leaf.

Journal entries [30](../decisions/030-the-first-bottlenecks.md) to [39](../decisions/039-a-lone-caller.md) tell each bottleneck in turn, and what didn't help.

## On separate machines

Virtual machines: 12 stores of two cores, five servers of eight, and 10 to 24 machines for the nodes. They differ in speed by up to a factor of two, and a bare round trip takes 2 to 3 ms.
Each figure is one run, on default settings, of "Ping only a silent lock server…" or a build from the half hour before it. No answer was wrong. [running.md](../../docs/internals/benchmarks.md#the-main-job-on-several-machines) has the commands.

| Work | Target | Measured | In the way |
|---|---|---|---|
| The customer's day, cut to **15 minutes on one billion files**: 240 mounts, changing old files too, and the leader's machine lost in the seventh minute | 400,000/s for 30 minutes on three billion; search p99 100 ms; sync p99 250 ms | **386,000**: 392,000, 401,000, 400,000 and **350,000** by quarter. Search p50 48 ms, p99 **335 ms**; sync p99 233 ms. Lag 3.4 to 6.5 s, and no writer was slowed by a backlog. The volume, by then of 1.4 billion files, checked clean in under nine minutes | The leader's link. Retags of old files have it read 67 to 79 MB/s, and a bare round trip to it takes 7 to 11 ms. We didn't sample the last quarter; minutes later the hosts withheld up to 44% of the servers' time |
| The failover in it | Syncs stall under 2 s | 1.9 s; searches 2.1 s | |
| 240 library nodes at 400,000/s, empty volume, 40 s | Search p99 100 ms; reading a new file 50 ms | Held. Search p50 26 ms, p99 82 ms, in six round trips and 265 KB. Sync p99 109 ms. Reading p99 **136 ms** | A read waits for its writer's commit |
| 5,000 searches a second beside that, 30 s | p99 100 ms | p50 **613 ms**, p99 **2.6 s**, on ten machines of four cores. An earlier build on larger ones had 55 ms and **1.2 s** | A hundred reads for each search filled the nodes' own links, where a bare round trip took 178 ms. The two servers that we looked at were at most a third busy |
| 1,000 library nodes, 36 s | 1,000,000/s for five minutes | **560,000** in the second half; search p99 **495 ms**. On the large volume, with 39% of the leader's time withheld, **226,000**. An earlier build on other machines made 760,000 to 860,000 | The leader's link: 88,000 segments a second, and 11 ms for a bare round trip |
| The same with [the standbys granting locks](../decisions/115-spreading-the-locks.md) | | **490,000**; and **470,000** on the large volume, with as much withheld | Their links carry the merges too, so merging and compaction fell behind |
| 10,000 nodes join, and outlast a failover | None fenced | **Only in the simulation.** 3,000 real ones did, on one machine | A store needs over 30,000 open files, and these machines allow 20,000 |

[The journal](../decisions/129-the-leaders-link.md) has how the link was found out, and what was tried. An earlier build made 354,000 a second for ten minutes on 3.5 billion files, with search p99 at 846 ms. [archive.md](archive.md) has older runs.

## Syncs and bandwidth, beside a bare store

    shoal bench data --dir D --nodes 4 --small 20000 --synced 1000

It does the same work on a second, bare store through the same TLS client, and then in files. Another client reads every byte back, from the store's
page cache on both sides. Three runs through mounts and three `--via library --nodes 16 --small 100000`, of `5e4b8d3` on an 8-core virtual machine that ran nothing else. Rates are MB/s, and the share of the bare store's.

| Work | Mounts | Library | Target |
|---|---|---|---|
| A synced file of 4 KiB | 1.80, 1.68, 1.98 ms | 1.38, 1.76, 1.35 ms | |
| The same, over two flushes and a round trip | **1.53**, 1.49, **1.73** | 1.21, 1.28, 1.49 | 1.5 |
| One node writes 1 GiB | 2,048, 1,961, 1,798: 85%, 78%, 75% | 2,436, 2,271, 2,442: 93%, 86%, 86% | 70% |
| Another reads it | 2,255, 2,660, 1,861: 84%, 82%, **58%** | 2,855, 2,551, 3,023: 91%, 94%, 89% | 70% |
| All nodes write large files | 2,725, 2,812, 2,579: 95%, 89%, 92% | 911, 1,374, 1,185: **33%, 50%, 45%** | 70% |
| All read them | 4,151, 3,803, 3,663: **55%, 50%, 55%** | 5,574, 5,171, 5,646: 86%, 78%, 98% | 70% |
| All write 4 KiB files | 134, 139, 162: **4 to 6%** | 1,931, 1,822, 1,963: 70%, **66%**, 75% | 70% |
| All read them | 39, 39, 39: **under 1%** | 1,583, 1,560, 1,671: **24%, 23%, 29%** | 70% |

On 32 cores `a7f4561` met the target in all four rows of large files, with 73 to 114% of a slower store. The misses of many nodes here seem to be the machine's: run alternately on eight cores, `accda3e`, which moves data
as that commit did, missed them too. But one mount alone wrote and read 11 to 26% less than `accda3e` in two of those three pairs, and a little more in the third.

Files of 4 KiB are held against the store's rate for *large* requests. Asked for 4 KiB at a time by as many threads, it wrote 69 to 77 MB/s with four
and read 123 to 140. Through a mount such files cost their FUSE requests, and their bytes hardly matter. The journal has [the steps](../decisions/036-keeping-the-link-busy.md), and
[a slip that had cost the library's reads twentyfold](../decisions/034-one-directory-for-all.md#a-walk-that-asked-for-every-name). [peers.md](peers.md) compares Shoal with other systems.

**`mmap` and `sendfile` are slower than `read`,** partly for [a fix of stale pages](../decisions/021-bugs-found.md). On such a machine one mount read 512 MiB that another had written at 339 MiB/s through `mmap` (279 to 380),
1,048 through `sendfile` (888 to 1,231) and 2,393 through `read` (2,035 to 2,847): the median and range of nine.

## All in one directory

    shoal bench ingest --dir D --nodes 60 --secs 10 --shared-percent 100 --shared-dirs 1 [--interleaved-names | --random-names]

On `5e4b8d3`, on an 8-core virtual machine that ran nothing else. Files a second, from the worst to the best of three runs, and the median's share of
the rate in own directories (`--shared-percent 0`). The aim is 25%. Merge lag reached 4.6 s.

| Names | By mount | | By library | |
|---|---|---|---|---|
| In own directories | 31,200 to 39,400 | | 246,000 to 291,000 | |
| Serial: `0012-00003170` | 26,200 to 30,100 | 84% | 389,000 to 432,000 | 158% |
| Interleaved: `00003170.0012` | 25,200 to 29,900 | 79% | 146,000 to 168,000 | 60% |
| Random | 17,700 to 20,800 | 57% | 45,000 to 52,100 | **20%** |

A name that can't be foreseen costs a round trip to the server. [The journal](../decisions/034-one-directory-for-all.md) compares three designs.

## Stalls under faults

    shoal bench ingest --dir D --nodes 240 --secs 20 --kill-leader-at 10    # or --pause-leader-at, --kill-node-at, --pause-node-at

240 mounts of `5e4b8d3`, writing as fast as the same 8-core machine allows. The longest of each kind in each of three runs, in seconds, with syncs and searches
counted from a second before the fault to five after it:

| Fault | Sync | Search | A writer's step | Steps over a second |
|---|---|---|---|---|
| Leader killed | 1.9, 1.9, 2.0 | 1.8, 1.9, 1.9 | 2.0, 2.1, 2.6 | One for each writer |
| Leader paused | 2.0, 1.9, 1.9 | 2.3, 1.9, 1.9 | 2.2, 2.1, 2.1 | One for each writer |
| Node killed | 0.6, 0.6, 0.5 | 0.2, 0.2, 0.4 | 2.7, 3.2, 2.2 | 2, 3, 3 |
| Node paused | 0.7, 1.0, 1.3 | 0.2, 0.2, 0.6 | 3.6, 1.4, 2.5 | 1, 1, 2 |

Merge lag never passed its usual 3.3 s. With 30 mounts to a core, single syncs and searches took up to 1.2 s at other times in these runs,
so the table can't show that nobody notices a lost node. The same twelve runs of `accda3e`, on a machine of a third the speed, had a lost leader stall syncs for up to 2.4 s
and a lost node up to 30 steps for up to 4.3 s; one sync there took **3.1 s** outside those seconds. [The journal](../decisions/035-stalls-under-faults.md) has more.

## The backlog

    bench/backlog.py run target/release/shoal RESULTS; bench/backlog.py show RESULTS

On `accda3e`, with library nodes, on an 8-core virtual machine that ran nothing else.

**Held work.** The main job without its scan, on 240 nodes at 10,000 files a second. A node that caches nothing times a `stat`
by a file's whole path, and a bare request. These are medians, in ms, of the ten seconds before the hold and of its last five.

| Held | Waiting | Cold `stat` | Request | Sync | Search | Drained in |
|---|---|---|---|---|---|---|
| Merging | 12,027 runs | 1.7 → 2.3 (1.30×) | 0.48 → 0.53 | 3.0 → 3.4 | 9 → 9 | 2 s |
|  | 12,015 runs | 2.1 → 2.3 (1.10×) | 0.55 → 0.54 | 3.6 → 3.8 | 7 → 9 | 2 s |
|  | 11,964 runs | 2.1 → 2.6 (1.26×) | 0.54 → 0.56 | 3.5 → 4.4 | 8 → 10 | 2 s |
|  | 11,933 runs | 2.3 → 2.7 (1.19×) | 0.59 → 0.58 | 4.1 → 4.7 | 7 → 10 | 2 s |
| Compaction | 11,897 chunks | 1.8 → 1.8 (1.00×) | 0.50 → 0.46 | 3.0 → 5.4 | 7 → 17 | 1 s |
|  | 11,599 chunks* | 1.9 → 10.1 (**5.47×**) | 0.52 → **1.45** | 3.3 → 19.5 | 7 → 35 | 1 s |
|  | 11,910 chunks* | 12.3 → 4.8 (0.39×) | 2.59 → 0.83 | 22.4 → 9.1 | 22 → 25 | 1 s |
|  | 11,769 chunks | 2.1 → 3.1 (1.45×) | 0.58 → 0.63 | 4.0 → 7.4 | 7 → 24 | 1 s |
| Compaction, on a slower machine | 11,881 chunks | 2.4 → 5.1 (**2.08×**) | 0.63 → 0.78 | 4.5 → 10.5 | 13 → 34 | 1 s |
|  | 11,768 chunks | 2.1 → 4.6 (**2.15×**) | 0.57 → 0.65 | 3.4 → 10.4 | 7 → 27 | 1 s |
|  | 11,700 chunks | 2.6 → 6.1 (**2.32×**) | 0.69 → 0.90 | 4.8 → 13.5 | 9 → 38 | 1 s |
|  | 11,639 chunks | 2.8 → 6.4 (**2.29×**) | 0.73 → 0.89 | 5.0 → 16.5 | 9 → 41 | 1 s |

The aim is within 2× for the `stat` and the request. **With compaction held, the `stat` missed it in five runs of eight.** In the two with a star the host withheld half a core, which is why we ran four more.
Chunks were allowed to pile up with `backlog_chunks=15000`; by default writers are stopped and searches refused at 9,000.

![Merging held](plots/hold-merging.svg) ![Compaction held](plots/hold-compaction.svg)

**Overload.** The server was limited to half of what was offered, and the backlog's limits scaled down with it. These are for the
second half of each run, over two runs.

| Limited | Offered | Taken, mean | Worst and best second | Slowest and fastest node |
|---|---|---|---|---|
| Merging, 240 nodes | 20,000 | 10,188 to 10,189 | 9,668 and 10,812 | 39 and 45 |
| Merging, 4 nodes | 100,000 | 49,851 to 49,942 | 48,524 and 51,540 | 12,394 and 12,543 |
| Compaction, 240 nodes | 20,000 | 10,029 to 10,057 | 8,919 and 10,956 | 38 and 45 |

![Merging limited](plots/overload-merging.svg) ![Compaction limited](plots/overload-compaction.svg)

**Merge policies,** at 10,000 files a second for 28 s, with a figure for each run. [The journal](../decisions/031-a-backlog-that-costs-little.md) compares them.

| Policy | Most runs waiting | Longest lag | Bytes written a file | Server's CPU a file |
|---|---|---|---|---|
| Waiting little | 33; 33 | 0.1; 0.0 s | 3,025; 2,961 | 111; 114 µs |
| Self-clocking | 231; 38 | 0.0; 0.0 s | 3,117; 2,822 | 111; 118 µs |
| Self-clocking after 3 s (the default) | 1,237; 1,227 | 3.2; 3.2 s | 1,155; 1,086 | 59; 70 µs |
| Much at once, after 12 s | 4,028; 4,185 | 13.2; 13.2 s | 966; 989 | 68; 60 µs |

![Merge policies](plots/merge-policies.svg)

**Random names.** 16 nodes each filled one directory for 45 s, to 0.9 million names or more. In series they made 593,000, 579,000 and 526,000 files a
second, and alternately at random 376,000, 330,000 and 373,000: 57 to 71%, where the aim is 50%. Merge lag reached 5.1 s. ([The middle level](../decisions/032-the-middle-level.md) was set to start
early.) The server took 1.8 to 2.0 µs of CPU for each file in series.

**Scattered updates.** Merging alone (`tree/examples/scatter.rs`), on four cores, keeps up with 50,000 retags a second over 30 million files (18 to 20 µs and 2.2 KB each),
and with 400,000 random names a second in directories of half a million (7.6 to 7.7 µs and 0.7 KB).

**Space and memory.** One run of the main job with empty files, on 240 nodes for 180 s, made 22 million files. Each kept **52 bytes**
of metadata and index (the aim is 100) and wrote **258** in all (600). The server levelled off at about 1,750 MiB as its cache filled, with a peak of 1,818, and
the largest node at 41. A node that makes 35,000 files a second takes 110.

![Memory](plots/memory.svg)

## Compaction

[compaction.md](compaction.md) has tag compaction at a million files a second and under overload, the largest compaction's memory and
side effects, and slow scans of a large sorted file.

## Size

[size.md](size.md) has the checker's speed and memory, failovers with 100 million free fragments, a directory of 100 million entries,
addresses near 2 PiB, and how large a sparse store grows.

## The whole archive

The largest volume really reached had 3.7 billion files, in [an earlier try at the customer's day](../decisions/086-the-bottlenecks-after-shards.md#8-the-customers-day). The checker had not finished with it when the machines were given back. [archive.md](archive.md) has earlier builds' runs at 3.4 billion.

## Priorities

Where it is allowed, the threads that renew leases and pass on replies, and a server's merging, run at real-time
priorities 1 to 3. So do the first hits of a node's exact searches, for a tenth of a core at most. To forbid it, run without `CAP_SYS_NICE`, which also costs a mount [its writable shared mappings](../../docs/differences.md#mappings).
