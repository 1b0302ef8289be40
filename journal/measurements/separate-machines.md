# The main job on separate machines

## The questions, written before any machine was started

240 mounts fill 32 cores at 29,000 files a second. So one machine can't load the leader, or its link, with a tenth of what the customer's mounts would.

1. **What fills first when 240 mounts have cores of their own?** We guess that it is the leader's link, by [the tallies of shared directories](../decisions/adding-up-stamps.md). And how many cores do mounts need for 400,000 files a second?
   That decides what to mend, and the size of the next cluster. It takes a few minutes on an empty volume: 8 stores, 5 servers, and 20 machines of 8 cores for the mounts.
2. **The customer's day.** Do 240 mounts make 400,000 files a second for 30 minutes on 3 billion files, within the limits, with the leader's machine lost half-way? That volume alone is three times our disk.
3. **The next target.** Do 1,000 library nodes make 1,000,000 a second for five minutes, with 500 searches a second?

## The machines

They are virtual, on shared hosts, and joined by tunnels in user space. A bare round trip at rest takes 2 to 4 ms. Their processors differ by up to a factor of two, and the hosts withheld 45 to 50% of the time of one store and one server.
All figures are single runs, with TLS and default settings. `docs/running.md` has the commands. Segments are TCP's own counts, for ten seconds in the middle of a run.

## 1. What fills first

`84bff8a7` without link-time optimisation, 20 or 30 s each, on a volume that began empty. No answer was wrong.

| Offered | Files a second, last quarter | Search p50, p99 | Sync p99 | Mean ms: own file, shared file, change | Leader's segments in, out | Recalls for a change |
|---|---|---|---|---|---|---|
| 400,000 by 240 mounts | 109,000 | 38, 100 ms | 107 ms | 1.8, 47, 67 | 104,000, 124,000 | 3.4 |
| The same with `--shared-percent 0` | 234,000 | 46, 174 | 155 | 1.6, none, 69 | 58,000, 72,000 | 2.3 |
| 400,000 under `shoal run` | 80,000 | 47, 145 | 136 | 0.3, 93, 108 | | 3.9 |
| 400,000 by 240 library nodes | 404,000 | 45, 184 | 177 | 0.0, 1.4, 28 | 43,000, 58,000 | 0.5 |
| 1,000,000 by 1,000, with 500 searches | 184,000 | 467, 3,269 | 1,372 | 1.3, 49, 378 | 56,000, 75,000 | 1.1 |

- **The guess was right, but it is only half.** A writer has 1.2 ms for each file. By mount, shared files take 2.4 ms of that, and changes 0.7. A change by mount costs five times the recalls that it does by library.
- A mount and its writers take 0.5 ms of processor for a file, so the peak needs 200 busy cores. Two fifths of that is waking a thread on another core; Shoal's own code is a fifth.
- **1,000 nodes collapse.** A bare round trip from the leader took 73 ms, and a batch of the journal 150. Half the searches went back to the leader, which made it worse.
- A merging server's link is bursty: during a fill its bare round trips took 20 to 127 ms at p90. The fill made 1.9 million files a second, limited by compaction.

## 2. Before the fill: lock servers, and a standby that answers by itself

`54ca86d0` without link-time optimisation, on 36 stores of 2 cores, 11 servers of 8, and 40 machines of 8. The stores are so many for their disks, of 24 GB each. Five servers granted locks, one searched, and four merged.
Runs of 24 to 40 s, in this order. No answer was wrong.

| Offered | Files a second, last quarter | Search p50, p99 | Sync p99 | Mean ms: own file, shared file, change |
|---|---|---|---|---|
| 400,000 by 240 mounts | 298,000 | 9, 56 ms | 63 ms | 1.0, 13, 26 |
| Under `shoal run` | 400,000 | 12, 190 | 181 | 0.0, 4, 45 |
| By mount, with `--writers 4` | 177,000 | 8, 44 | 49 | 1.0, 85, 57 |
| By mount, each pinned to one core with its writers | 307,000, and rising | 11, 208 | 205 | 0.3, 27, 54 |
| 1,000,000 by 1,000 library nodes, with 500 searches | **32,000** | **68, 85 s** | **40 s** | |

- **No one link could carry this.** In the first run each lock server took 52,000 to 64,000 segments a second, and the leader 19,000.
- **Directories that became busy later weren't dealt out.** The third run began with the locks already spread, and nothing dealt its shared directories.
- **A mount's own file is mostly the waking of idle cores:** 1.0 ms, against 0.3 on one core.
- **Searches that fall back on the leader keep it down.** Compaction fell 3,500 chunks behind, and the one searching standby fell silent. The leader then spent 5.3 cores, dismissed every helping server, and was replaced twice. That lasted 90 s.

The same build then filled the volume to 3.04 billion files and 10.1 billion tags in 25 minutes, from 64 library nodes. That took 254 GiB.

## 3. The customer's day

`c07de7d9`, a true release build, on that volume, with `--change-earlier`. First came three runs of 50 s, with four mounts on each of 60 machines:

| 400,000 offered | Files a second, last quarter | Search p50, p99 | Sync p99 | Mean ms: own file, shared file, change |
|---|---|---|---|---|
| By mount | 294,000 | 46, 401 ms | 104 ms | 0.8, 14, 30 |
| Under `shoal run` | 400,000 | 33, 194 | 180 | 0.0, 2, 43 |
| By mount, with `--steer-callers` | 336,000 | 33, 212 | 131 | 0.3, 20, 32 |

**Plain mounts can't hold the rate** with two writers each: a shared file's three round trips take over half of a writer's 1.2 ms. So the day ran under `shoal run`, on 240 mounts on 24 machines. The leader's machine was destroyed at 900 s.

| 30 minutes | Measured | Target |
|---|---|---|
| Files a second | 399,880; by quarter 399,488, 398,300, 401,723 and 400,010 | 400,000 |
| Longest merge lag | 4.8 s, and no writer was slowed | Flat |
| Search p50, p99 | 30 ms, **250 ms** | 100 |
| Sync p50, p99 | 33 ms, **333 ms** | 250 |
| Wrong answers | None of 110,470 | None |
| Longest sync and search | **2.5 s** | 0.7 |
| Failovers | 2, of which **one was false** | 1 |

- **The false failover** came at 297 s. The leader's process was alive, and we take its machine or link to have stood still for the third of a second that [standbys now wait](../decisions/brief-failures.md). That half minute's p99s were 1.2 and 1.3 s.
- **After the true one,** a new leader led within 1.5 s of the order to destroy the machine. Standbys followed it 1.5 s later still.
- **The locks moved every 57 s,** to no end. The root's server always has more than its share, and visitors always leave some directories busy. Search p99 was mostly 210 to 480 ms in every other half minute, and 80 to 200 between.
- **Old files take three rounds of reads from all stores,** so the worst store sets their time. In one minute that we looked at, the hosts withheld 35 to 50% of three stores' cores. A bare round trip to the worst took 19 ms at p90, against 6 to most.
- Sync p99 was 120 to 150 ms in the first half minutes, and later often over 300. We didn't find out why.

`58056819` moves the locks only for busy directories that have a third of their server's requests. Without link-time optimisation, with ten servers, on 3.8 billion files, they didn't move again in a run of 180 s.
It held the rate, with search p99 at 185 ms and sync p99 at 242. After the first minute, in which the standby warmed up, search p99 was 109, 110, 131 and 114 ms by half minutes. That is one run, and not alternate.

## 4. The next target

`58056819` again: 1,000 library nodes on 24 machines, 1,000,000 files and 500 searches a second, for this run's files only. **It ended at about 140 s of 300, with no report.** No answer had been wrong.

| Seconds | Files a second | Search p99 | Sync p99 |
|---|---|---|---|
| 0 to 20 | 857,000 | 2,339 ms | 946 ms |
| 20 to 80 | 1,001,000; 996,000; 985,000 | 613; 700; 657 | 424; 665; 425 |
| 80 to 120 | 961,000 | 717; 651 | 496; 743 |
| 120 to 140 | 878,000 | 3,238 | 1,795 |

It no longer collapses. One machine was taken away at about 85 s. Later another's nodes were silent for 4 s and were fenced, which ends a benchmark. We don't know why they were.
The four lock servers took 49,000 to 71,000 segments a second and about 60 MB/s each, and their bare round trips took 27 to 54 ms at p90. So ten servers are too few for this.

After all these runs the volume had 4.01 billion files and 13.4 billion tags. It checked clean, offline, in 24 minutes on eight cores.

## 5. The day again

**The question, written before any machine was started:** do old directories on the standby, grants from one disk and the calmer election bring the day within its limits?
They aim at the slowest of 36 stores, and at a volume that is three times our disk, so one machine can't say. The cluster is that of the first day.

`c439a9da` without link-time optimisation, which has only the first of those three. The volume was filled to 3.01 billion files in 28 minutes. After 90 s of warming up, 240 mounts ran under `shoal run`.
**Only the first ten minutes were seen.** We lost the cluster before fetching the report, so its verdict on the answers, and the planned loss of the leader, are unknown. The rate held, with no failover.

| By half minutes | p99, ms |
|---|---|
| Search | 191, 77, 86, 89, 83, 103, 199, 108, 94, 85, 91, 79, 81, 70, 81, 64, 64, 76, 62, 68 |
| Sync | 188, 102, 296, 136, 122, 253, 308, 236, 185, 402, 257, 358, 386, 220, 216, 348, 142, 236, 220, 250 |

So searches kept their limit in 16 half minutes of 20, and syncs in 11. This is one run, on other machines than the first day's.

## 6. Hedged commits

**The questions, written before any machine was started:** do [hedged commits](../decisions/hedged-commits.md) bring sync p99 under 250 ms at the peak, and what does losing the leader's machine cost now?
The simulation has no recalls and no true flushes, and 32 cores can't make 400,000 files a second under `shoal run`. The cluster is the day's, but the volume begins empty, which spares the fill.

`96970923`, a true release build, with 400,000 files a second offered under `shoal run`. These machines were slower than the earlier ones: under load a bare round trip took 4 to 9 ms at the median, and the first leader's host withheld half of its time. No answer was wrong.

| 60 s each, alternately, on new mounts | `hedge_delay=0s` | `10ms` |
|---|---|---|
| Sync p50, ms | 54; 56; 52 | 63; 59; 107 |
| Sync p99, ms | 265; 228; 289 | **350; 335; 1,004** |
| Search p99, ms | 220; 273; 345 | 267; 254; 515 |
| Thousand files a second | 359; 387; 354 | 377; 396; 375 |

**Hedging lost every turn, so it is off.** By reading, it can hardly help this job: one file in twenty has 4 KiB of data, so nearly every sync's commit has some, and can't be hedged. The simulation's commits had none. We didn't trace what it costs.

Then, without it, 330 s on a nearly empty volume. The leader's machine was destroyed at about 205 s. The run made 392,600 files a second, with one failover, and the longest sync took 2.2 s.

| By half minutes | ms | Whole run |
|---|---|---|
| Sync p99 | 930, 598, 485, 521, 818, 886, 1,624, 236, 235, 265, 351 | 781 |
| Search p99 | 1,200, 284, 264, 300, 418, 433, 3,078, 409, 367, 468, 535 | 1,124 |
| Search p50, for a station | 49, 53, 78, 58, 69, 86, 146, 117, 92, 107, 136 | |

- **Both limits were missed by far, and by more than in section 5.** Syncs became over twice as fast once the starved leader was gone. Searches kept slowing, and we don't know why.
- **Whether that is the machines or the build is open.** `2e1a22d6`, but with assertions, made 237,000 a second on these machines in one run of 60 s, with search p99 at 433 ms and sync p99 at 151. Its retags were as slow as this build's, at 160 ms against 95 to 148, where the earlier machines had 43.
- The new leader took 0.4 s to take over. Standbys helped it after another 0.3 to 0.6 s, but **still followed it only after 1.5 s.** So hanging up on them wasn't the cause.
- **One server alone collapses under this load.** We ran that by mistake. It made 100,000 files a second and then 41,000; leases lapsed 634 times, nine healthy nodes were fenced, and one lost its mount.
- The volumes weren't checked afterwards.

## What to try next

- [Syncs, and standbys that take 1.5 s to follow](../decisions/syncs-and-failovers-on-many-stores.md).
- Run `c439a9da` and this build alternately on the same machines.
- Give the lead, and the searches, to servers whose machines are quick. Slow the writers before leases lapse.
- Lock servers were never run against `leader_locks_per_s=1G` on the same machines. The gain from 109,000 to 298,000 is of several changes, and of twice the machines.
