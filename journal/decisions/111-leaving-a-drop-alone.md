# Leaving a drop alone while it advances

## The problem

`many_stores_outlast_six_seconds_with_no_leader` failed once on a busy machine, and its log wasn't kept. We first guessed that ordinary load starves the warden. It doesn't: 32 runs beside 12 to 60 busy loops on four cores all passed,
since the warden and the node run ahead of ordinary work. What competes with them is other clusters. Seven copies of the test, at once on one core with `taskset` and one busy loop, failed four times.

Each of those sweeps had passed its deadline, and so the warden ended the mount. That is loud, and gives no wrong answer. But it loses unsynced stores in an outage that [should cost no mount](../../docs/guarantees.md#what-everything-rests-on), so it is a fault of ours.

The sweep ([16](016-what-the-kernel-keeps-for-ever.md)) took any drop that slept for stuck. A drop sleeps once for each dirty page, even when the node answers at once. So it went round drops that were about to finish, with a new thread for each part,
and those threads took the processor from the node that they were waiting for.

## The options

| Option | Outcome |
|---|---|
| Allow fewer dirty pages | It slows every program that stores, and keeps the waste. Not built. |
| Ask the node whether it runs | Entry 16 gave that up: a node that runs may be just as stuck. |
| **Leave the first drops alone for as long as they keep waking, but for half the time at most** | Chosen. |

| Seven copies on one core | Mounts kept | Steps | The warden's processor time | Time to spare, of 1.09 s |
|---|---|---|---|---|
| Before | 3 of 7 | 204 to 1,200 | 73 to 206 ms | None to 0.63 s |
| After | 14 of 14 | 2 | 30 to 46 ms | 0.68 s or more |

## What it costs

The argument of entry 16 is untouched: each file's whole drop starts first, and the deadline is the same. A paused node's drops don't wake, so going round them begins about 15 ms later.
One that is paused in the middle of a sweep leaves at least half the time for that.

A node that gets no processor at all for a second, while it has no lease and thousands of dirty pages, still loses its mount. To its warden it is a paused node.
There is no new test, since the difference shows only in time.
