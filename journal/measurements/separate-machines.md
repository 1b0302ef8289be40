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

- **Lock servers pay here.** In the first run each took 52,000 to 64,000 segments a second, and the leader 19,000.
- **Directories that became busy later weren't dealt out.** The third run began with the locks already spread, and nothing dealt its shared directories.
- **A mount's own file is mostly the waking of idle cores:** 1.0 ms, against 0.3 on one core.
- **Searches that fall back on the leader keep it down.** Compaction fell 3,500 chunks behind, and the one searching standby fell silent. The leader then spent 5.3 cores, dismissed every helping server, and was replaced twice. That lasted 90 s.
