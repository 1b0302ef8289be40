# H90: after the fix of L40, a `stat` could stall a mapped file on every node

**How it showed.** An independent tester of the fix of [L40](L40-cleared-after-an-append.md) found it twice. On a user's mount, appends, loads and `stat` stood still for a lease beside another node's truncations.
On root's, so did a program that called `fstat` and `mmap` beside copies and truncations.

**Cause.** A clearing's turn waits for its caller, the caller for a page, and the page's read waited for the turn to end, in four ways. They were found from the kernel's stacks and by reading.

- Without root the read measures the kernel's size by a lookup, which queued behind the recall that waits for the turn.
- A file's lock could be given away during a turn, along with a neighbour's. The turn then held up the next recall, and nothing could join it.
- Each `stat` on a user's mount left a measurement to be made afterwards. They piled up, and the read's own waited among them.
- The caller had gone on to another call, and its wait for a page there was taken for the clearing.

**Fix.** Lookups by number and clearings join a turn, even from the queue. A file with a turn counts as in use (`node/locks/recall.rs`). One measurement at most follows the clearings, and a clearing ends when its caller is seen in another call.
With only the first of those the user's mount still stalled in 4 runs of 6, and with the first two in 2 of 6.

The fourth way remained, by reading, for a caller whose call the node may not see. No trial showed it: one with such callers passed.
It went with the second fix of L40, after which the node never waits for a program's `stat`.

**Test.** The trials `users-stat-beside-a-clearing` and `mapping-after-a-clearing`. Both are races: without the fix, the first one's load stalled in 1 run of 2, and the second failed in 1 of 3.

**Cost.** None remains.
