# A ring that asks

## The problem

Under `shoal run` the main job made 88,000 files a second with 240 nodes on 32 cores, against an aim of 400,000. A lease came only with a file made through the mount, and [each check of permissions there added up a shared directory's stamps](adding-up-stamps.md), which ended other nodes' leases.
`mkdir` and a directory's first file took the mount too: with ten files in each, `tar` needed 722 µs for a file.

**The roofline.** 32 cores at 400,000 leave 80 µs for a file. The library takes 44, and the ring's 43 system calls about 25. So all that goes through the mount must fit in about 10.

## The design

The hard part is authority. The kernel must still judge the program, for read-only mounts and security modules.

1. **A probe** is a real `open(O_CREAT)` or `mkdir` of a name that is too long to exist. It passes all the kernel's checks, and earns a *permit* for ten seconds.
2. **Asks** are calls through the ring that wait: for a lease, even on one random name; for `mkdir`, which brings the new directory's lease, permit and step; and for its attributes.
3. **A line** is a thread's slot for asks. It tells the node that the thread's `GETATTR`s are only checks of permissions, so they need no tally. Handlers of signals are held off meanwhile, since one could call `stat`.
   `open`, `unlink`, `setxattr` and `mkdir` are made on a line too. For that the benchmark now makes its retags, deletions and directories through the C library, with the same system calls.

| Considered, by reasoning only | Why not |
|---|---|
| Ask with no probe, or by an attribute of the directory | Landlock and AppArmor would judge nothing |
| `mkdir` with no waiting | Its lease would end at each commit, and the library would have to keep its times |
| Retags and deletions as asks | No probe reaches a module's check of `unlink`, and the node can't see mounts on the path. Only root could skip the directories' locks. The job's retag is also an `open`, which must pin its file |

## What it gains

`bench ingest --via preload`, 240 nodes, 15 s, run alternately on a 32-core virtual machine, without link-time optimisation. No answer was wrong.

| | `8cf01314` | `40e76bc7`: all three, and kept anchors |
|---|---|---|
| Files a second | 52,480; 74,770; 84,108 | 135,648; 157,824; 141,585 (under `perf`) |
| Sync p99, ms | 646; 282; 150 | 190; 182; 175 |
| Search p99, ms | 555; 235; 166 | 187; 146; 154 |
| With `--random-names --full-paths`, once | | 88,371 |
| With `--change-percent 0`, once, for 10 s | | 184,478 |

The host was busy during the first run. The parts weren't timed by themselves.

Four smaller changes followed. In their comparison the host withheld 20 to 209 s from the cores in each turn, most from the later build, so **its rates show no gain, and don't rule out a loss.**

| | `92d3be5a` | `cf40ff9c` | The change that aims at it |
|---|---|---|---|
| Files a second | 110,336; 89,157; 96,374 | 90,816; 38,287; 84,402 | `88bddf84`: an open file's lease outlasts one commit |
| Lock requests for 1,000 files | 84; 87; 88 | 71; 91; 77 | `ed41b51f`: one request for a directory's first name |
| `tar`, ten files in a directory, µs (ext4: 55 to 69) | 103; 117; 114 | 96; 100; 82 | `e1dcdb46`: both ends wait awake for an ask |
| `cp -a`, the same (ext4: 56 to 86) | 180; 222; 191 | 150; 213; 167 | The same |

`9d5864bf` ends a second walk of full paths, which made 14,537 requests in one profile. It wasn't timed.

`bench/archivers`, six directories deep, one run each of a development build on a crowded machine. µs for a file on ext4, by mount, and under `shoal run`:

| Files in a directory | `tar` | `cp -a` | `rsync` | Python |
|---|---|---|---|---|
| 1,000 | 57, 1,407, 34 | 45, 2,891, 94 | 97, 686, 102 | 75, 324, 110 |
| 10 | 41, 2,195, 68 | 44, 1,465, 121 | 63, 2,016, 334 | 59, 1,439, 120 |
| 1 | 94, 1,717, 368 | 92, 3,144, 607 | 215, 2,095, 1,919 | 204, 768, 379 |

## What failed

- **We took shared files for nearly all of the loss.** Retags and deletions, 1% of the steps, cost about 3.7 ms of processor each with 16 nodes: 37 µs for each file of the job, where the roofline leaves 10.
- **A ring for `rsync`'s generator** (`de308c74`, removed) saved 4% of its requests. It sets each directory's mode by the mount before it looks for the files, which ends the lease.

## What is left

The aim on one machine is missed. In the profile at 240 nodes, 32% is switching and waking threads, and 19% is the mounts' own threads. A short run is also mostly cold: 48,000 pairs of a writer and a shared directory each need a first lock. No run lasted five minutes.
`statmount`, which each call makes to see a read-only mount, is a tenth of all when there are no changes.

**The cost.** A security module's verdict on a directory covers those made beneath it for ten seconds. A process keeps four more descriptors.
Two planted bugs were caught by `posix/asks.py` and the simulation: a line that stays open, and `mkdir` under a permit for files.
