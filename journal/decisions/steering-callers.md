# Waking a busy caller on the mount's own core

## The problem

On separate virtual machines with half their cores idle, a file of the main job took 1.0 ms. With each mount's thread and its two writers pinned to one core by hand it took 0.3. The rest is waking idle virtual cores, twice for each of eleven requests.
[An earlier design](lone-callers-core.md) moved the mount's thread to its caller at idle priority. That serves one caller, and can be starved.

## Options

| | Outcome |
|---|---|
| A real-time thread on the caller's core, so that the caller is preempted and never sleeps | Tried from outside. A wrong guess: the caller still slept for every request, and so is woken on an idle core |
| Read the caller's core from `/proc/TID/stat` on the mount's thread | On paper: that takes a lock which `exec` holds while it flushes descriptors |
| A pinned thread for each core | On paper: `/dev/fuse` wakes its readers in order, not by core. `io_uring` would, but is off by default |
| **Narrow the sleeping caller's affinity during the answer** | Chosen (`fuse/steering.rs`). Real-time priority keeps the mount's thread on its core, and ahead of the caller until the affinity is back |

## What it gains

Microseconds to create, write, tag and close a file from Python. The `dev` build on six cores of a crowded machine, by turns:

| | Without | With |
|---|---|---|
| One writer | 657, 556, 640 | 153, 256, 217 |
| Two at once, for each | 535, 403, 563 | 367, 557, 390 |

**On 32 idle cores with Linux 6.18, `bench/count-requests.py` showed no gain:** 55, 48 and 46 µs for a request of a create, against 46, 46 and 47. Its counters seem to cost much themselves: with all on one core it gave 35 µs where a plain loop gave 16.
That may also be why the earlier design seemed stuck above 40. We didn't repeat the plain loop on idle cores.

With 48 mounts on six full cores, nothing of this kind pays. In one run, changed from outside every 4 s, a file took 326 to 430 µs of processor as it is; 429 and 335 pinned; 355 and 358 pinned and real-time; 431 and 331 at nice −20.

## Why it is off by default

It touches programs' threads. If the mount's thread is held up just after an answer, the caller runs on one core meanwhile, and a child that it starts keeps that. So does the caller, if the node is killed then.
And any user's calls are answered at real-time priority, with no ration.
