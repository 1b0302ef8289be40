# T603: six tests and a trial that failed together on a slow machine

**How it showed.** One full run failed the four tests of `posix::races`, `posix::ring_races`, `posix::queries` and the trial `chown-leaves-set-user-id`. The trial ran out of time.
Of the six, only the first lines of two tracebacks were kept. Both were in a call that makes files, and neither was a verdict on a race.

## The six

They are the longest tests of their stretch of the alphabet, and ran side by side. That run's own cause is inferred: they ran into the limit of 240 s.
The watchdog takes a cluster down just before the script is stopped, so a test that is out of time fails in whichever call comes next, as those two did.
`queries` later ran out of time on an overloaded machine, and ended in just that way, with `ENOTCONN` in the middle of a walk. The others' failure wasn't repeated.

| On four cores | `races`, each | `ring_races` | `queries` |
|---|---|---|---|
| Alone | 27 s | | 36 s |
| The six together | 58 s | 82 s | 77 s |
| With five other tests at a time | 150 to 163 s | over 100 s | 215 s |

In the failed run a test that takes 7 s alone took over 60, and 27 s at that pace is over 240.

**Wrong guesses.**
- `queries` filled `/dev/shm`, which they shared. Its store grew by 4 MB a second, and the harness uses `/dev/shm` only if 8 GiB are free.
- They shared one loop device, and its flushes. That way the races took 47 s, side by side.

**Change.** None to their limits, or to what they ask of Shoal. Each now has cores and a file system of its own, and a failure keeps its logs.
`queries` takes its seed from `SHOAL_SEED`, so that a failure repeats, and the soak varies it. It puts a range's ends in order, since one that runs backwards is now refused ([N6](N06-years-and-backward-ranges.md)).
Its searches never stalled: the longest took 0.15 s, and none was told to retry. But 49 of its 66 s went on the walks that work out the right answers.
Those now read each file from within its directory, and took 31 of 44 s, on a machine that was a little less busy.

## The trial

It makes 1,500 races, one after another, within 100 s. That limit was set when the bug ended it early; it needed 54 to 86 s on an idle machine.
Nothing stalls. A `chown` by path is about seven requests, the other node takes the lock back after each, and that costs a commit: 14 recalls and 20 flushes for each file.

| Option | Time | Wins on a build with the bug |
|---|---|---|
| As it was | 86 s, and 145 to 174 s under load | 16 and 20 of 1,500 |
| Six races at a time in one cluster | 26 s | 8 and 9 of 1,500: less strict |
| **Three clusters, with 500 races each** | 37 s | 17 of 1,373, where each stops at its third |

The program, the number of races and the limit are unchanged.
