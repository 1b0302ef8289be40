# The simulation

## The problem

The bugs that break a promise need two or three faults in a certain order, often within a millisecond. Real
processes meet such an order seldom, and never twice.

## The world

1. **`turmoil` or `madsim`.** Neither was tried. Everything already reaches the world through `Host`, so they
   would have supplied only an executor and a network, and we wanted things of both that we would have had
   to add: a pause with the clock running, a clock rate for each process, and a crash *in place of* the n-th
   send after a given mark.
2. **Our own:** one thread that polls a ready task picked at random, and pipes with arrival times.

The second. 20,000 seeds took 84 minutes of CPU with assertions on, a quarter of a second each, for 166 hours
of simulated time and 1.3 million commits.

## The model

The hard part is a fence: some prefix of the node's unsynced work survives, and the model must know which.

1. **Keep every prefix as a candidate,** and strike them out as answers come. Six nodes that die together
   with twenty changes each leave 21⁶ candidates.
2. **Be told.** A node says where each commit ends, and the leader which commit was an incarnation's last
   (`Milestone`). The model replays its history without the rest.

The second. It costs three calls in the real code, which do nothing there. A false word hides nothing: the
answers that follow would not fit.

There is no search for a linearisation either. A change is applied within the poll in which its call returns,
so the model applies it then. Only a read can have been true earlier, and it is held against every state
that the model went through during the call.

## Can it fail?

The first thousand seeds that ran to their end all passed, which proves little. So bugs were planted, one at a time.

| Planted | Seeds that failed | Named test, where those were run |
|---|---|---|
| A commit is acknowledged before it is durable | 380 of 500 | |
| Locks are granted before all are declared | 311 of 500 | |
| The journal isn't flushed | 257 of 500 | |
| A node doesn't flush | 123 of 500 | |
| A block's checksum isn't checked | 66 of 500 | |
| A release undoes a grant that it crossed | 34 of 500 | |
| A merge isn't flushed | 19 of 500 | |
| A read from the disk outlives its lock | 17 of 500 | |
| Writes aren't resent after a store restarts | 5 of 500 | |
| The kernel may cache past the lease | 3 of 500 | |
| The disks aren't told of a fence | 1 of 500, then 5 of 1,000 | fails |
| A lease runs from the answer, not the question | 0 of 500, then 5 of 1,000 | fails |
| A lease is given without asking the disk | 1 of 1,000 | fails |
| A snapshot is given without asking the disk | 0 of 1,000 | fails |
| A new leader doesn't flush | 0 of 1,000 | fails |

We had guessed that more faults find more. But with a dozen kinds at once the cluster is mostly down, and a
node that is cut off is soon killed by something else. Most seeds now draw only two to five kinds, aimed at
the leader, and nodes lost changes in 8% of seeds instead of 4%. That is the "then" above. Two named tests
also let their bug through at first, and were sharpened.

## What it doesn't see

- Tasks interleave only where they wait. A race between two threads within their polls is beyond it.
- There is no kernel, no TLS and no real file under the store. The kernel's cache is only modelled.
- The model has no times, ACLs, whiteouts or mapped pages, and no call that is several transactions: a write
  above a mebibyte, a long hole, a copy.
- A change to the code changes every trace. A seed that found a bug is not a test for it.

## 100,000 seeds

Run twice on separate machines, and a third time on one. The first run (0bdcdc2) failed about 17 seeds, in three ways: a full volume that
could not be emptied, a torn superblock that the checker called damage, and the audit's own deadline
([the list](021-bugs-found.md)). The second (045ff5b, seeds from 1,000,000) failed none.

The second is not a repeat of the first. Its audit had a looser deadline, since withdrawn, and seeds that fill their
volume now do so more often (a weight of a sixth, up from a sixteenth). With the first run's deadline and weight, four
of the seeds that failed (1009384, 1011900, 1030956, 1052286) pass, but their traces have changed with the code.

The third (08fdc7e, seeds from 5,000,000) had the first run's deadline, after [the read-back was made faster](021-bugs-found.md).
It was stopped for lack of time after 94,000 seeds. None gave a wrong answer or missed a simulated deadline. Two (5088174, 5088356) were reported as
stuck by the batch's watchdog, which allows a seed 120 real seconds. Other work had then taken the machine to a load of 800, and the
batch's sixteen threads were getting about one core. Replayed with the same program, which gives the same trace, both pass, in 11 and 3 s of CPU.

The fourth (500ce84, seeds from 6,000,000) ran to its end, in 9.9 billion steps and 34 simulated days. 99,999 passed. One (6076318) met the same watchdog, when the
batch was again being starved by other work. Its thread went on to finish, and replayed it passes in 4 s of CPU.

The fifth (2538afd with fef0eb5, seeds from 7,000,000, on separate machines) **failed six** of 100,008. None gave a wrong answer: each was still compacting when the
audit's deadline for draining came. In the two whose plans we read, slices were of two entries, and had become one when long values began to count for more.
No slice is now cut so short, and four of the six pass. 7045208 and 7066982 still missed the deadline. They have a fan-in of two and a disk of 20 ms, and published a slice
every tenth of a second to the end.
Of 40,000 new seeds on ac92333, 8003471 and 8035264 missed it too, with the same slices and fan-in, and none failed otherwise.

The sixth (ee73306, after [the fix](#why-compaction-missed-the-deadline)) **failed none** of 100,002 new seeds, in 10.5 billion steps and 34 simulated days.
The earlier runs' seeds were all too low to draw queries or to force the middle level. So a third of these were from 20,000,000, and a third each from as far above 2³⁹ and 2⁴⁰.
A release build leaves out `debug_assert` and the checks for overflow, which only the seeds in `./test` have.

The seventh (5e4b8d3) **failed none** of 100,002 new seeds, in 10.5 billion steps and 34 simulated days. They were split in the same way, from 30,000,000.
The eighth (c2e145e, from 40,000,000) **failed one,** on [a deposed leader's refusal](021-bugs-found.md) that all those before had missed. After that fix, the ninth (74786a1, from 50,000,000) **failed none** of 100,002.

## Why compaction missed the deadline

We suspected the journal's horizon, checkpoints and discards. It was mainly [the merge of whole lists](040-compaction-that-keeps-up.md), which gathered 4,096 entries of a tag
before it wrote any. A slice of two thus read all that was left of its tag, a segment at a time, and so did the next: 100 reads in the test that now counts them, which allows 4.
A slice now gathers only what it has room for (`4f28915`).

That left too little slack, and there had never been much. A lane read, wrote, flushed, journalled and flushed again, each in turn. It now writes the next slice
meanwhile, and slices that gather share their flushes (`9da66e3`). The table has the 159 seeds among 50,000 from 9,000,000 that draw slices of two, a fan-in of two, a disk of 20 ms
and 5,000 calls. Times are simulated, and as the audit saw them, so up to an eighth late. The deadline is 180 s, as ever.

| | Ms a slice, in long drains | Seconds to drain: median | 9 in 10 | Worst | Seeds over 90 s |
|---|---|---|---|---|---|
| The fourth run's code (500ce84) | 38 | 3.9 | 32 | 101 | 1 |
| Before (ce33622) | 65 | 3.9 | 56 | Missed | 6 |
| Gathering less | 45 | 2.5 | 31 | 130 | 4 |
| And publishing meanwhile | 19 | 0.9 | 6.5 | 36 | 0 |

We didn't trace the step from 38 to 45. The four seeds now drain in 22 s at most, though their traces have changed. Of the next 500,000 seeds we ran the 3,040 that draw such slices, fan-in and calls with
the slowest disk or network. All passed; the worst took 71 s, and the next 41. That one wasn't compacting, but merging a run a round. Of 1,039 seeds in 100,000 that
merge so, with as many calls and the slowest disk, it was also the worst, and the next took 31 s.

Two other ways were not built. A floor under `compact_slice_entries` would only have taken the small slices out of the test. Merging several tiers at once would save
rewrites, but the catalog would not raise the result's tier, so the largest file would be rewritten ever more often.

The price is that a failover can lose a second's work besides one slice, and as much can be written but not yet published. A lane doesn't run ahead when space is short. In one real run with default
slices and 27 million entries, nearly all unique, slices were at most 1.1 s apart, and 2.5 s across the kill. The leader took 127 MiB, and the index grew by 100 MiB. [Earlier](../measurements/compaction.md), with 90 million, that was 1.0 s, 2.7 s, 157 and 95 MiB.

## Does load change a run?

Two failures on a crowded machine made us ask. Only the batch's watchdog reads a real clock, and 292 seeds run twice took the same number of steps in all. Seed 408 had missed the deadline above, on
the code of that hour. `everything_loses_power_as_a_disk_is_added` demands that one of its 48 runs leave a labelled disk over. Under 200 other sets of seeds it failed 8 times, each for that alone,
so any change to the code had one chance in 25 of failing it. We take that to be what was seen, but have no log of it. It now tries each point three times.
