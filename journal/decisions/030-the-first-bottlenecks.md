# The first bottlenecks

## The problem

The baseline did the main job on 8 mounts. At 240 it failed with "no space", and with that worked round it
lost its leader in the first seconds and made 38,000 to 53,000 files a second. The aim is 400,000.

Unless said otherwise the figures here are single runs on a 32-core virtual machine that other work shared.
They show which way a change went, not by how much. [The comparison](../measurements/performance.md) was run alternately.

## The ceiling is lower than we were told

A throwaway FUSE file system in C that does nothing, on the same loop of 7⅓ requests a file, with the machine idle:

| Mounts and writers | Files a second |
|---|---|
| 240 mounts, a writer each | 260,000 to 290,000 |
| The same, each pair pinned to a core | 250,000 to 310,000 |
| The same, with the daemons real-time | 110,000 to 160,000 |
| One mount, pinned with its writer | 15,000 |
| One mount, not pinned | 1,200 to 2,400 |

So 400,000 through mounts is out of reach on this machine, whatever we do behind them. A bare system call takes
240 ns here, and waking an idle core some tens of microseconds.

## What we found, in turn

1. **The lock table was cubic in a crowd**, and froze the leader for 4 s. See [21](021-bugs-found.md).
2. **The server's threads slept on one another.** With 240 library nodes half the cores were idle, yet a grant
   took 29 ms and a commit's reply 181 ms. Eight threads took turns at the mutex of the locks, and waking each took
   longer than its work; the index of runs was updated under a lock that all of them read. Now one task keeps the
   locks, and the index is immutable tables (`e9a2db1`): 4.8 ms, 13 ms, and 58,000 files a second became 155,000.
3. **Searches queued behind writers.** A search is a dozen round trips, each a wait for a core. Giving the threads
   that pass on replies a real-time priority took its median from 300 ms to 79 (`0bdcdc2`). It has a price: when the
   *host* takes cores away, real-time balancing thrashes, and one run in three of the comparison fell to 27,000.
4. **Inner pages are useless to cache on a node**, since scattered retags rewrite them all in each round. The
   server has them, so grants and views now name the leaf.
5. **The kernel keeps every inode that it was ever given.** Its hash tables here have 0.5 and 1 million chains. We
   tell it to drop them when their promise runs out. That is by reasoning: in a 3 s test it *cost* 15%.
6. **Every request starts with cold caches.** With 16 mounts on 16 cores we made 95,000 files a second in own
   directories; with 120 on the same cores, 55,000. The profile is flat, and even `read` and a pointer's `deref` show in it.

## Wrong guesses about the last

Measured in own directories on a machine of its own, where the rate was 100,000 to 116,000:

| Guess | Result |
|---|---|
| The allocator: glibc, jemalloc or mimalloc | Within 5% of one another |
| Huge pages for code or heap | We never got the kernel to grant them, so this is untested |
| Optimising across crates | +9%, for four minutes of building instead of one. Kept |
| Pinning each mount's thread | Nothing to +10% |
| Pinning it and its writers to one core | +25%. Not kept: it is the benchmark's placement, not the file system's |
| More writers for each node | +15% in own directories; worse on the main job |

## What is left

A file costs about 100 µs in its writer's system calls, 240 in its node, 35 in the server and 25 in the store.
About 60% of a node's share is the mount's thread, half in the kernel. The rest is mostly retags: some five
grants and eight reads each, at the price of a wake-up apiece.

The slow searches are those for 1,000 hits. Each hit's name is in its inode's leaf, so they read up to 1,000 leaves.

[38](038-round-trips-and-wake-ups.md) goes on from here. Two leads. Sending a lock's first items along with its grant should halve a retag. And a mount's thread that
follows its caller's core, at idle priority, made one do-nothing mount 8 times faster; but at that priority it
could be starved while holding the node's mutex, so we left it.

## The comparison at the time

Run alternately for 60 s, the baseline made 50,461, 63,837 and 67,292 files a second, and `a87de22` 74,814, 86,051 and 91,954: 1.35 times as many. `ee6a381` had given 1.38.
In own directories `a87de22` made **58%**, 71% and 71% of a do-nothing file system's 241,000 to 265,000, where the aim is 60%. Later, alternately with `a7f4561`'s 55,656, 79,218 and 87,471,
it made 42,871, 78,192 and 81,777; the host withheld 11% and 6% of the time in the first pair.
