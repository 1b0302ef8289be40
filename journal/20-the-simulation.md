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
([the list](21-bugs-found.md)). The second (045ff5b, seeds from 1,000,000) failed none.

The second is not a repeat of the first. Its audit had a looser deadline, since withdrawn, and seeds that fill their
volume now do so more often (a weight of a sixth, up from a sixteenth). With the first run's deadline and weight, four
of the seeds that failed (1009384, 1011900, 1030956, 1052286) pass, but their traces have changed with the code.

The third (08fdc7e, seeds from 5,000,000) had the first run's deadline, after [the read-back was made faster](21-bugs-found.md).
It was stopped for lack of time after 94,000 seeds. None gave a wrong answer or missed a simulated deadline. Two (5088174, 5088356) were reported as
stuck by the batch's watchdog, which allows a seed 120 real seconds. Other work had then taken the machine to a load of 800, and the
batch's sixteen threads were getting about one core. Replayed with the same program, which gives the same trace, both pass, in 11 and 3 s of CPU.

The fourth (500ce84, seeds from 6,000,000) ran to its end, in 9.9 billion steps and 34 simulated days. 99,999 passed. One (6076318) met the same watchdog, when the
batch was again being starved by other work. Its thread went on to finish, and replayed it passes in 4 s of CPU.

The fifth (2538afd with fef0eb5, seeds from 7,000,000, on separate machines) **failed six** of 100,008. None gave a wrong answer: each was still compacting when the
audit's deadline for draining came. In the two whose plans we read, slices were of two entries, and had become one when long values began to count for more.
No slice is now cut so short, and four of the six pass. **7045208 and 7066982 still miss the deadline.** They have a fan-in of two and a disk of 20 ms, and publish a slice
every tenth of a second to the end. We haven't found what else has made that slower since the fourth run, and have left the deadline as it is.
Of 40,000 new seeds on ac92333, 8003471 and 8035264 missed it too, with the same slices and fan-in, and none failed otherwise.
