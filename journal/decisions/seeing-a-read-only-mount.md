# Seeing a read-only mount without a shared lock

## The problem

The kernel tells no file system that a mount has become read-only, so the preloaded library asks before each change: five times for a file of the main job.
It did so by `statmount`. In a profile on five cores that was the dearest of the calls that never leave the kernel: 1.7% of all samples, against 0.6% for `statx` and 0.5% for the signal masks.
It takes a lock that all cores share, and on 32 it had been [a tenth of all](a-ring-that-asks.md).

## The options

| | Outcome |
|---|---|
| **Keep a directory open, and set an ACL on it that is too short** | Chosen. The kernel counts a writer on the mount, for this core alone, and then refuses the ACL. No request is made. Under a seccomp filter it also replaces a walk through `/proc` |
| Poll the table of mounts | It misses a file system that is made read-only from another namespace |
| Check only at `open`, and hold the mount writable, as a real file does | By reasoning: each placeholder's close would be a `FLUSH` |
| Make the blank a symbolic link, on which `fchmodat2` fails at the same point | By reasoning: it saves the descriptor, but `/proc/PID/fd` would lead to a link |

Only `EINVAL` counts as proof. Any other answer, or a directory that another thread has closed meanwhile, falls back on `statmount`.
**The cost** is a seventh kept descriptor, and one `OPENDIR` for a series of files.

## What it gains, by itself

`bench ingest --via preload`, run alternately on 32 cores without link-time optimisation. No answer was wrong, and each check was clean. Both builds got faster from turn to turn, and the candidate ran second, so a few of the points are drift.

| | `60a01d7d` | `3bebac29` |
|---|---|---|
| The main job, 240 nodes, 15 s: files a second | 132,823; 151,162; 159,829 | 154,560; 172,327; 179,404 |
| Sync p99, ms | 278; 107; 93 | 110; 106; 89 |
| Search p99, ms | 303; 161; 137 | 174; 162; 123 |
| The writers' processor time for a file, µs | 52; 49; 47 | 43; 39; 38 |
| Own directories only and no changes, 32 nodes, 4 s: files a second | 470,330; 499,677; 532,589 | 572,108; 606,147; 635,491 |

## What is left

**The aim of 400,000 is missed, and so is the limit on searches.** No run lasted five minutes, and the rate was still rising: 206,000 in the last quarter of the best.
The aim leaves 80 µs for a file. The best run took 176: 38 in the writers, 95 in the nodes, 34 in the servers and 9 in the store. The short job takes 45. So the ring itself fits, and the rest comes with 240 nodes, shared directories, retags and deletions.

By the kernel's trace, a retag is about 13 requests, a deletion 8, and a probe of a shared directory 4.

**Retags and deletions still go through the mount.** As asks they would need three things that a ring lacks: a probe that reaches a security module's check of `unlink` and `setxattr`; proof that nothing is mounted on a path whose middle only the leader has seen; and placeholders for old files.
Leaving them out of the job altogether [gained 30%](a-ring-that-asks.md), so that alone wouldn't reach the aim.
