# Giving crumbs back

## The problem

In long runs the stores' files kept growing while the volume's used space did not. Only freed extents of 4 MiB or more were discarded.
[We had reasoned](008-free-space.md) that merges use up the smaller ones, which is true of those that merges make. But overwriting and deleting make them too, and
files never take a crumb while there is anything larger. On a volume of 2 PiB there always is.

## The options

1. **Discard whatever is freed.** Most of it is written again within seconds, and merges free thousands of pages at a time. Not built.
2. **Let files take crumbs.** That cures the cause, but scatters files over a volume that has room, and lengthens every grant and commit. Not built.
3. **Discard what nobody has wanted** (`e5467c5`): what has lain in the pool for 15 to 30 s, and what leaves for the free tree. A settlement gives
   each kind 20 ms, so that a mass deletion doesn't wait for a hundred million holes.

The space is taken out of the pool while it is discarded, so a late discard can't land on a new owner. At first it was borrowed like any other, and so
went back to the pool if the disk failed, with discards perhaps still on their way. We found that by reading; it now stays out until the next leader.

## The results

The stores' files, in MiB, with up to 128 of journal. Each pair ran side by side on a crowded machine, once.

| Five minutes of | In use | Before | After, at most | Discards | Sync p99, before and after |
|---|---|---|---|---|---|
| Random overwrites, on tmpfs | 257 | 1,154 | 675 | 138,830 | 20, 19 ms |
| The same, on ext4 | 257 | 1,162 | 1,059 | 34,997 | 75, 77 ms |
| The fault run with 8 nodes, on ext4 | 10 | 231 | 183 | | |

The main job, at 20,000 files a second for 75 s, made 1,521 discards, and 2,036 with random names.

## The choice

The third, as a relief and **not a cure.** We had guessed that 20 ms would be plenty. On the crowded ext4 it bought a hundred holes a second, while the job
freed nine hundred sectors. A crumb that reaches the free tree without its turn keeps its room until it is drawn again. A new leader also starts the wait
afresh, so leaders that last only seconds give back little. The cure is probably the second option, for small writes only.
