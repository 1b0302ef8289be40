# The whole archive

These runs are from before the main tree had shards. [performance.md](performance.md#the-main-job-now) has a later one.

A volume of 2 PiB was filled with **3 billion files and 10 billion tags** through commits, merges and compactions, and checked clean. The main job then
took it to **3.41 billion files and 11.4 billion tags**, the largest size reached, where it checked clean again. Nothing on this page is extrapolated;
[the journal](../decisions/047-ten-thousand-nodes-and-a-trillion-files.md) goes on to a trillion.

| Aim | Result |
|---|---|
| Ingest on the full volume at 80% of that on an empty one | Met: 103% |
| Backlog, sorted files and memory flat for 30 minutes | Met by the fill, over 35 minutes with one pause. By the main job, **met at 150,000 files a second,** with little to spare and one setting changed. **Missed at 200,000,** on an earlier build: flat for 21 minutes, then merging fell a minute behind |
| Failover and mounting no slower | Met: 2.1 to 2.3 s, and about 0.1 s |
| A hundred paths in 100 ms at p99 | At rest, 54 ms. **Missed during ingest:** 564 ms |
| The checker at 5 million files a second, in 8 GiB | On eight cores, 9.6 million of the fill's in 425 MiB; **4.6** million after the main job |

There were 16 stores of two cores and 8 GiB, two servers of eight cores, and 6 or 20 machines of eight cores for the nodes, with TLS and real flushes. They are virtual,
and joined by tunnels that take 1 to 2 ms for a round trip and use their own cores. Their speeds differ by up to a factor of two.
All figures are from single runs unless they say otherwise. **Most are from earlier builds,** since the volume is too dear to fill again:

| Section | Build |
|---|---|
| The fill | `9528f15` with `35c7939` |
| At rest on separate machines; full against empty; the run at 200,000 | That, with the changes to searching up to `c87aabd` and [the cache's](../decisions/046-filling-the-archive.md#a-cache-that-dropped-what-it-had-just-read) |
| The run at 150,000 | `ee73306`, on a second fill by `ce33622` |
| At rest on one machine | `5e4b8d3` |

The last shows what has changed since. Run alternately on one machine at 10 million files, `5e4b8d3` filled, searched, mounted and checked about as fast as `c87aabd`.

## The fill

    shoal bench fill --config C --files 3000000000 --nodes 8 --total-nodes 48 --first-node K --json    # on six machines

`bench/archive.py` has the other measurements and the plots. The fill makes empty files with the main job's names and tags, from library nodes, as fast as they are taken. The servers had `server_threads=7`. It was stopped for the
measurements at 10 million, 100 million and a billion, and resumed. All the while it made 94,000 searches and checked their answers; none was wrong.

![The fill, against size](plots/archive-fill.svg)

| While it held | Files a second | Longest merge lag | Most sorted files | Leader | Largest node | Search p50, p99 |
|---|---|---|---|---|---|---|
| 15 to 90 million | 1,760,000 | 2.6 s | 33 | 2,624 MiB | 111 MiB | 70, 425 ms |
| 110 to 300 million | 1,630,000 | 2.6 s | 30 | 2,711 MiB | 116 MiB | 71, 312 ms |
| 700 to 930 million | 1,350,000 | 4.0 s | 37 | 2,722 MiB | 88 MiB | 73, 257 ms |
| 2.6 to 2.9 billion | 1,420,000 | 4.1 s | 39 | 2,894 MiB | 91 MiB | 71, 241 ms |

The rate falls as tiers are added, and is then level. Compaction sets it, by slowing the writers. The leader's memory rose by 200 MiB near two billion, and no further.

## At rest

![Measured at each size](plots/archive-sizes.svg)

| On separate machines | 10 million | 100 million | 1 billion | 3 billion |
|---|---|---|---|---|
| Metadata, and index | 0.46, 0.05 GB | 4.7, 0.55 GB | 48, 5.8 GB | 144, 17.6 GB |
| Index bytes an entry, keys and unique values included | 1.62 | 1.65 | 1.73 | 1.76 |
| Mounting and reading a file, median of five | 106 ms | 100 ms | 86 ms | 119 ms |
| Longest sync when the leader is killed | 2.26 s | 2.14 s | 2.09 s | 2.25 s |
| The checker, on one machine of eight cores | 2.2 s | 13 s | 99 s | 314 s |
| Its memory | 298 MiB | 346 MiB | 407 MiB | 425 MiB |
| A station's 100 paths: p50, p99 | 16, 20 ms | 16, 74 ms | 21, 40 ms | 21, 54 ms |
| Its inodes | 4.3, 6.1 ms | 3.9, 5.6 ms | 4.4, 6.0 ms | 4.8, 15 ms |
| Its paths, AND a tag that a fifth of all files have | 16, 21 ms | 18, 27 ms | | 24, 48 ms |
| The inodes of those | 5.4, 9.0 ms | 9.9, 17 ms | | 15, 25 ms |
| The largest survey, inodes a second | 88 million | 130 million | 86 million | 94 million |
| Its paths a second | 1.1 million | 1.0 million | | 1.1 million |
| Two huge surveys with no file in common | 14 ms | 99 ms | | **4.9 s** |
| Stations' paths a second, from one machine | 431 | 346 | 166 | **135** |

Searches are `shoal bench search`, 2 s of each kind, so a p99 is about the worst of a hundred. Those at a billion are from before the changes to searching, so
the rows that those changed are [left out](../decisions/046-filling-the-archive.md#a-cache-that-dropped-what-it-had-just-read); those at the two small sizes are from a second fill. Two rows get worse with size. The surveys' files alternate by the thousand, so both lists must be read.
And a station's files lie further apart as the fill's writers drift, until each path is a read of its own, with the pages above it; we did not confirm that this is why the last row falls.

An 8-core virtual machine that ran nothing else, with the whole cluster on it, held 400 million files in its 24 GB (`bench/archive.py run`, "together" in the plot):

| On one machine | 10 million | 100 million | 400 million |
|---|---|---|---|
| Files a second, on the way there | About 1,000,000 | 980,000 | 930,000 |
| A station's paths: p50, p99 | 1.8, 2.7 ms | 3.4, 4.8 ms | 3.2, 4.9 ms |
| Stations' paths a second | 2,945 | 2,650 | 1,899 |
| Mounting; a failover | 46 ms; 1.67 s | 39 ms; 1.61 s | 39 ms; 1.56 s |
| The checker | 1.1 s, 258 MiB | 8.0 s, 268 MiB | 32 s, 349 MiB |

On a slower machine `accda3e` filled at half that rate, and its searches took two to three times as long.

## The main job, full against empty

240 mounts on 20 machines, unpaced for 60 s, alternately on the full volume and on a new one with the same stores' and server's machines. The new one
kept each run's 20 million files for the next. Each machine runs its own scan, so there are twenty where the job has one. Of 287,000 answers none was wrong.

| | Files a second | Search p99 | Sync p99 | Longest merge lag |
|---|---|---|---|---|
| Empty | 299,097; 317,180; 382,403 | 823; 550; 503 ms | 245; 358; 166 ms | 27; 32; 23 s |
| 3 billion files | 326,253; 340,502; 320,983 | 493; 328; 331 ms | 308; 138; 141 ms | 25; 29; 18 s |

The medians' ratio is 1.03, and the worst pair's 0.84. Merging doesn't keep up with these rates on either volume, so they couldn't last. The job retags and
searches only its own files; it meets the old ones in the index, and in the height of the tree.

## The main job for half an hour

There were two runs of 240 mounts, each on a full volume of its own. The one at 200,000 came first.

### At 150,000 files a second

    shoal bench ingest --mounts M... --secs 1920 --rate 150000 --json    # on ten machines

That takes [more flags](../../docs/internals/benchmarks.md#the-main-job-on-several-machines). At the time, each machine retagged and was owed only its own files.

A second fill, on `ce33622` from four machines, made 3 billion files in 42 minutes, and none of its 44,000 searches was wrong. The job ran on `ee73306`, built without link-time optimisation, with
`server_threads=7`. **In the third minute we restarted the leader with `merge_parts=64`,** because [rounds were running late](../decisions/058-why-merging-grew-dearer.md#the-options); the longest sync then took a second.

![The run at 150,000](plots/archive-job-150.svg)

| Minutes | Longest merge lag | Most sorted files | Leader | Largest mount | Merging and compacting, a file | Merging wrote, a file | In use | On the stores |
|---|---|---|---|---|---|---|---|---|
| 0 to 3 | 8.5 s | 23 | 2,109 MiB | 92 MiB | 6.9 µs | 382 bytes | 155 GiB | 157 GiB |
| 3 to 8 | 6.4 s | 25 | 2,243 MiB | 81 MiB | 11.2 µs | 466 bytes | 172 GiB | 174 GiB |
| 8 to 14 | 6.4 s | 21 | 2,466 MiB | 82 MiB | 12.6 µs | 536 bytes | 191 GiB | 193 GiB |
| 14 to 20 | 9.3 s | 20 | 2,469 MiB | 86 MiB | 13.4 µs | 602 bytes | 210 GiB | 214 GiB |
| 20 to 24 | 7.0 s | 22 | 2,488 MiB | 85 MiB | 12.4 µs | 636 bytes | 222 GiB | 225 GiB |
| 24 to 28 | **13.6 s** | 19 | 2,752 MiB | 86 MiB | 11.9 µs | 579 bytes | 234 GiB | 239 GiB |
| 28 to 32 | 10.1 s | 22 | 2,674 MiB | 87 MiB | 12.7 µs | 659 bytes | 247 GiB | 251 GiB |

It kept the pace for all 32 minutes, and no writer was ever slowed. Of 137,557 answers none was wrong. Syncs took 62 ms at the median and 240 at p99, and searches 173 and 564.
The volume, now of 3.29 billion files, was stopped in order and checked clean in 718 s and 472 MiB.

It is not quite level. The lag rose and fell again in the four minutes when the host withheld 0.3 of the leader's cores, and the leader grew by a quarter in all. What merging writes for a file
was still growing, [as the shared directories spread over more leaves](../decisions/058-why-merging-grew-dearer.md). Its CPU time was twice that of the other run, on another machine and build, and with many more small writes; we did not tell those apart.

### At 200,000 files a second, which failed

The backlog was flat for 21 minutes, and then merging fell a minute behind. The run ended when a store's own disk was full, through [a bug](../decisions/048-space-that-was-not-reused.md) that has been fixed.
**This rate has not been tried again since.** The benchmark left no report, so we have no verdict on its answers; the volume checked clean. [The journal](../decisions/048-space-that-was-not-reused.md#the-run-that-failed) has the run.
