# A lone caller

## The problem

Everything before this was measured on a crowded machine. Then we ran the main job with one mount and one writer on 32 idle cores, and it made 1,400 files
a second: 700 µs a file, where a file costs 330 µs of CPU when 240 mounts share the machine. That is the customer's real case, a machine for each node,
and it is what anybody sees who tries `tar x` on a mount.

A file is eight requests. The program and the mount's thread take turns, and the scheduler gives each a core of its own, so each request
wakes two sleeping cores. On a virtual machine that costs far more than the request's work.

## The options

1. **Spin.** After an answer, poll `/dev/fuse` for up to 200 µs before sleeping. That saves one of the two wake-ups.
2. **Follow the caller.** Move the mount's thread to the caller's core, and answer at idle priority so that the kernel wakes the caller there too. That saves both.
3. **The kernel's `wake_here` switch** for FUSE, which does the second properly. It is for the whole machine, and few kernels have it.

The first two are in "Try two ways to spare a lone caller its wake-ups" and the commit after it. Files a second, in three runs of 5 s, with the options
taking turns within each run, on 32 otherwise idle cores. The host withheld much more time in the second experiment, so compare only within one.

| First experiment | 1 mount, 1 writer | 1 mount, 2 writers | 8 mounts |
|---|---|---|---|
| Nothing | 1,370, 1,405, 1,460 | 2,833, 2,797, 3,060 | 15,596, 14,922, 15,677 |
| Spin | 3,193, 3,239, 2,830 | 5,209, 5,146, 4,964 | 22,913, 21,365, 12,073 |
| Follow, by moving once | 1,366, 1,208, 925 | 3,100, 2,798, 3,083 | 16,080, 14,401, 15,921 |
| `wake_here` | 5,452, 6,017, 5,577 | 4,519, 4,812, 4,336 | 26,048, 28,451, 27,864 |

| Second experiment | 1 mount, 1 writer | 1 mount, 2 writers | 8 mounts | 32 mounts |
|---|---|---|---|---|
| Nothing | 793, 1,078, 1,016 | 1,837, 2,343, 2,273 | 5,743, 10,716, 6,094 | 23,054, 37,865, 26,734 |
| **Spin, yielding** | 2,154, 2,769, 2,241 | 3,588, 4,324, 3,736 | 8,766, 14,910, 9,060 | 27,582, 40,583, 34,130 |
| Follow, pinned | 2,203, 2,190, 2,518 | 2,185, 2,419, 1,970 | 7,821, 11,033, 5,401 | |
| Both | 2,274, 2,316, 2,224 | 2,098, 2,633, 2,259 | 11,076, 11,650, 6,420 | 34,918, 37,254, 24,877 |

## Wrong guesses

- We expected following to match `wake_here`. Moved once, the thread was moved away again at its next wake-up. Pinned, it matched spinning for one writer and
  did nothing for two, since it can follow only one.
- We expected spinning to cost CPU. With one writer the node used *less* for each file, 330 to 450 µs against 430 to 540: going to sleep and waking is dearer than the wait.
  With eight mounts it used 8% more.
- [38](038-round-trips-and-wake-ups.md) had found that `wake_here` doesn't help. That is true only when every core is busy.

## What we chose

Spinning (`fuse/linger.rs`), which is a third of the code, and never runs at a priority that can be starved. It spins only after two answers within a millisecond,
and only while fewer threads want to run than there are cores, so an idle mount and a crowded machine pay nothing but a look at `/proc/loadavg` four times a second.
A program that makes a call every millisecond can make it waste a fifth of a core; `linger=0s` turns it off.
Where the kernel has `/sys/module/fuse/parameters/wake_here`, an administrator can gain more by setting it.

## Afterwards

Queries, metrics and changes to a running cluster cost the main job nothing that we can see. A lone writer has doubled, by lingering.
These were run alternately on 32 idle cores, and the host withheld a sixth of the time in the very first.

| | 240 mounts, 60 s | Search p99 | One mount with one writer |
|---|---|---|---|
| Before them (`500ce84`) | 47,856, 94,011, 93,421 | 377, 58, 64 ms | 1,543, 1,658, 1,730 |
| After (`20efee6`) | 84,151, 97,671, 92,220 | 80, 55, 67 ms | 2,956, 3,663, 3,560 |
