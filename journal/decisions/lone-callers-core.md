# Serving a lone caller on its own core: built, and parked

**It is not in the product.** The code is `941a80cc`, with the trial `lone-caller-that-turns-hog`. The target of 12 µs a request is missed. [Steering callers](steering-callers.md) came later.

## The problem

A lone caller and the thread that answers it sleep on different cores, so each request wakes two. [Lingering](039-a-lone-caller.md) spares one of them.

## The floor

A daemon in C that keeps nothing, with one writer, on four idle cores of a busy machine with Linux 7.3. Elapsed µs for each request, in two runs of half a second:

| The daemon | µs |
|---|---|
| Sleeps | 56, 72 |
| Spins, as Shoal does | 23, 19 |
| Spins, and an idle-priority thread keeps the caller's core awake | 23, 25 |
| Is pinned to the caller's core | 56, 93 |
| The same, with `SCHED_IDLE` only around each answer | 12.6, 12.6 |
| **The same, with `SCHED_IDLE` throughout** | 8.2, 10.0 |
| Both are pinned to one core: the roofline | 6.9, 7.4 |

Pinning alone gains nothing, since the scheduler wakes the caller on another, idle core. A core that runs only `SCHED_IDLE` threads counts as idle.

## What was built

After 256 requests in a row from one thread, on a machine with room, a third thread pins both mounts' threads beside it, with `SCHED_IDLE`. It undoes that after any 4 ms with a second caller or few requests, since anything can starve them.
Threads that they start inherit both, and `SCHED_RESET_ON_FORK` resets neither, so it restores those too.

`0d577b5d` and `941a80cc` were run alternately, three times each, on 32 idle cores with Linux 6.18, as release builds without link-time optimisation. One node.

| | Before | After |
|---|---|---|
| Create and tag, µs a request | 74, 65, 57 | 63, 47, 49 |
| `stat` at depth 6, the same | 78, 55, 46 | 69, 43, 42 |
| Reading 4 KiB files, the same | 65, 47, 48 | 61, 39, 42 |
| `tar -x` of our sources, s | 2.79, 1.37, 1.44 | 1.46, 1.08, 1.00 |
| Two of those at once | 2.29, 1.81, 1.98 | 2.24, 1.85, 2.02 |
| `ls -lR` | 6.05, 5.74, 5.82 | 6.86, 5.40, 6.61 |
| `grep -r` into a pipe | 0.89, 0.87, 1.02 | **1.69, 1.17, 1.05** |
| `tar -cz` into a pipe | 1.95, 2.00, 2.09 | **2.34, 2.32, 2.43** |
| All of it, s | 21.0, 17.7, 17.4 | 20.9, 16.4, 17.7 |
| Its processor time, s | 39.9, 33.9, 33.6 | 30.5, 23.7, 25.8 |

## Why it is parked

We expected the floor's factor of two. The whole took as long as before, for a quarter less processor time, and two jobs got slower. That doesn't pay for a thread that can be starved while it holds the node's mutex.

A request still took over 40 µs. We didn't find out how much of that is the node's own work, and how much is time spent apart: a try that ends within 32 ms is followed by 250 ms of rest. Count the mark `lone_caller_tick` first, and profile.

**Untried:** `io_uring`. It was off on the machine that we had, and `fuser` 0.23 has no queues for it.
