# Damage that waits

## The problem

A merge that couldn't read a block for 30 s gave up its keys for good, so that the backlog wouldn't stop every writer. In a trial, one bit of the main tree's root was wrong for 42 s
while one run waited. The merge gave up every key, and all 2,000 files stayed gone when the bit was right again. A loose cable can do that, and no length of patience is safe.

So no process may give data up. But the changes that wait for a bad block have to be somewhere, and all other keys must go on merging.

## The options

Only the last was built, so there are no figures for the others.

1. **Move the range's changes to a tree of their own,** and free the runs. That was the plan. It works for a page of the main tree. But a damaged run or middle page lies *between* older and newer
   changes, so each would need a tree below it and one above: an ordered stack of such trees, for merges, readers and the checker.
2. **Make the damaged subtree a shard,** which then just lags. One run touches thousands of ranges, and every node knows every shard.
3. **Keep the runs.** The block's keys stay at their old merge point while the rest of the shard moves on, and a run that touches them isn't freed. The runs are that ordered stack already.

## The choice

The third. New changes to those keys get `EIO`, so what is kept is bounded by the backlog at that moment, and by what nodes commit before they hear. Kept runs don't count towards
the limits that slow writers. The leader tries the block again every four heartbeats, and whenever a node fails on one of its keys. Only `shoal give-up` lets go. The trial now gets all 2,000 files back.

## What we got wrong

The first version passed 300 simulated seeds. An independent check then wrote a model test (`tree/tests/trees/weather.rs`), in which damage comes and goes while shards split and join. Of its first 64 seeds, 37 failed.

| We assumed | But | Now |
|---|---|---|
| A damaged page's bounds stay as they were recorded | When its neighbours' items are deleted, it takes over their bounds, and can become the root. Changes to their keys were then merged into an empty tree, which was thrown away. **Committed changes were lost, and the ledger balanced** | The record grows with the bounds, and the merge asserts that it throws nothing away |
| No merge opens a damaged page, since its keys are blocked | A change within the wider bounds opened it if it happened to read right, and freed it. The record then pointed at reused space, and would have waited for ever | A recorded page counts as damaged until it is retried. One that was given up is dropped unread |
| A run's keys either wait or are given up | They could be given up with another block. The run was then freed, and its record stayed | Keys that are given up leave such records |
| Reading a key needs only that key's leaf | For a key after a leaf's last item, the reader went on to the next leaf, and failed if that was bad. This was older than shards, and was most of the 37 | It stops at the leaf's bound |

The first two came of one mistake: a B+tree's page doesn't own its bounds; its parent lends them. With those four mended, 2,560 seeds passed.

## What it costs

- A run is kept whole for one key, so a bad block can hold a backlog's worth of space until somebody acts.
- Neither the index nor the free tree can be rebuilt while items wait.
- The catalog can't judge the ledger of a shard with damage. It books the difference, which must be zero once the damage has passed.
- Blocked keys can spread over a neighbour's emptied range, as above. They wait, and aren't lost.

[docs/damage.md](../../docs/troubleshooting.md#damage) has the rules and all the limits.
