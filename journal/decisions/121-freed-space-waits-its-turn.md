# Freed space waits its turn

## The problem

On 3 billion files, with retags of old ones, more than 262,144 extents were resting from the fourth minute, and writers were slowed ([86](086-the-bottlenecks-after-shards.md#8-the-customers-day)). Nobody had profiled it.
We took it to the simulation, with round trips of up to 20 ms, pages of 256 bytes, and sectors freed at random all over a tree of fragments (`sim/tests/sim/freeing.rs`).

**We had blamed reading a page at a time, and that was only part.** A cursor reads ahead while it goes from leaf to leaf, and the cache had most of the rest. What stood out was the writing.
Each scattered piece had a leaf rewritten for itself. That frees the old leaf, which is one more scattered piece. In a slow run with a tiny pool, 75,000 frees became 306,000 extents and 338,000 pages, each a request of the leader's.

## The options

1. **Settlements side by side.** They all change one root, and the leader would send as many packets. Not built.
2. **Give rested pieces to the pool without joining them to their neighbours in the tree.** Holes would then only ever shrink, which is how [space was lost before](048-space-that-was-not-reused.md). Not built.
3. **Settle small pieces seldom, all together.** They would come in bursts larger than the pool, and most would go to the tree instead of being reused. Not built.
4. **A hand that goes round the addresses,** 256 leaves for each settlement. A piece waits for it, and shares its leaf with all that have come meanwhile.

## The choice

The fourth (`server/space/turns.rs`). The leader's I/O is then about the same at any rate of freeing. Large extents never wait, nor does anything while few leaves are touched, a borrower is starving,
or a quarter of `backlog_extents` is waiting. In that last case a settlement takes 32,000 extents that lie *together*, where it used to take the oldest.

Besides: a settlement reads up to 1,024 leaves at once, the pages that it writes stay in the cache, and its discards go on beside its writes. A flush that followed every settlement now follows only one that failed.

| One seed each, from a cold cache | Settlements | Round trips in a row, to read | Pages written |
|---|---|---|---|
| 6,000 frees at 250 a second, among 8,000 fragments, with 16 leaves a turn: before | 26 | 75 | 3,786 |
| After | 36 | 33 | 517 |
| 75,000 frees at 15,000 a second, among 100,000: before | 5 | 655 | 4,082 |
| After | 12 | 28 | 1,664 |

At 10 ms each, 655 round trips would alone limit freeing to 11,000 extents a second. But these runs are too short for the old code to have slowed a writer, so **the failure itself was not reproduced.**

## What it costs

On a large tree a small piece rests for some seconds more before it is reused. The waiting pieces are in each checkpoint, as resting ones always were.
It has not been run on separate machines. The marks `settlement`, `extents_settled`, `free_tree_waits` and `free_tree_bytes` are in the benchmark's report for that.
