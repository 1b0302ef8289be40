# Scattered updates: straight into the tree, or a middle level

## The problem

A round costs the leaves that it rewrites. A retag somewhere in the archive, or a random name in a huge directory, has a
leaf nearly to itself: some 45 µs and 7 KB for a change of 200 bytes.

## The options

**Straight.** Every round rewrites every leaf that it touches. That is all that there was up to `5aea405`, and
`scatter_leaves=1TB` still gives it.

**A middle level** (`9f17e08`, `tree/middle.rs`). One more tree lies between the runs and the leaves. Each round takes it in
as its oldest run, rewrites the leaves that have gathered the most, and writes the rest as a new level. A page of the level
costs about what a leaf does, so the sum is least when a round rewrites as many leaves as the level has pages. Each parent
of leaves applies that rule by itself, and no cursor or schedule is kept.

We did not build tiers of larger runs, which the first design had in mind: every reader would look in each.

## Measured

Merging alone (`tree/examples/scatter.rs`), on rounds that stand for three seconds at the target rates. The two ran side by
side, on four cores each, three times. Figures are means of the last five rounds; the store was in memory, and its work is counted.

| | | CPU for each | Bytes written for each | A round takes |
|---|---|---|---|---|
| 50,000 retags a second over 30 million files | Straight | 39.3 to 48.2 µs | 6,816 | 1.8 to 2.1 s |
| | Middle | 17.3 to 20.1 µs | 2,245 | 0.8 to 0.9 s |
| 400,000 random names a second, in 240 directories of half a million | Straight | 17.7 to 18.3 µs | 2,350 to 2,450 | 10.1 to 10.4 s |
| | Middle | 5.7 to 6.1 µs | 717 | 2.0 to 2.1 s |

A round that takes more than three seconds is falling behind. The level settled at about 140 MiB and 100 MiB.

The whole system, 16 library nodes on the same 8 cores, one run each. It can't reach those rates, so the level was made to
start at 1,024 leaves.

| | | Files a second | Bytes written a file | Server's CPU a file |
|---|---|---|---|---|
| Five retags for each 100 files | Straight | 73,500 | 748 | 17.9 µs |
| | Middle | 74,700 | 541 | 15.2 µs |
| Random names, to 800,000 in a directory | Straight | 293,000 | 663 | 3.4 µs |
| | Middle | 303,000 | 589 | 3.0 µs |

Our first try at random names started from empty directories, and showed nothing: up to 110,000 names in each, all their
leaves together are fewer than a round can afford.

## The choice

The middle level, but only when it is needed: beyond 32,768 scattered leaves in a round. Below that there is none, and
merging is straight. The main job at 87,000 files a second never made one. What it costs while it is there:

- Every cold read looks in one more tree.
- **The ledger balances late.** What a change replaces is known only at its leaf. So each round checks that every entry it read
  was applied, deferred or superseded, and carries the ledger forward; the round that empties the level must balance it.
  By then the runs are gone. The checker balances it at any time.
- A damaged page of the level takes all the keys between its bounds, which are many leaves' worth.
- It drains only in rounds, and so stays as it is on a volume where nothing is committed.
- Its gain shrinks as the tree grows. By arithmetic, not measurement: at a billion files, 384 MiB of retags are still fewer
  than one for each leaf. Then each costs a leaf as before, some 2.5 cores at 50,000 a second.

The simulation has 200 seeds of its own that defer all they can. With the level hidden from scans, 155 of them fail; from
lookups, 66; and from the census of names, 6.
