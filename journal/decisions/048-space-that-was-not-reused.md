# Space that was not reused

## The problem

Half an hour of the main job on [the full volume](../measurements/archive.md) ended when a store's own disk was full. The volume had 294 GiB in use, and its stores held about 380.
The leader's counters showed why: it wrote 5 to 8 GiB a minute, and took about half a GiB of that from space that had been freed. In the fill it had reused 11 GiB a minute.

[We had reasoned](008-free-space.md) that merges use up their own litter, since they take the smallest extent that fits. That holds while leaves are of one size. The main job's take several
sectors, and a leaf in a hole that is a little too large leaves a crumb that fits nothing. The pool holds a limited *number* of extents. Once three quarters of that are taken it draws no more, and
it spills only when it is over the limit. So it fills with the useless ones and keeps them, and all that is freed from then on goes to the free tree, for good.

## The options

1. **Discard more.** [Entry 51](051-giving-crumbs-back.md) does so as far as it has time, and this run was before it. It hides the growth at best, and the free tree still grows by every leaf.
2. **A quota for single sectors.** The next size up would do the same. Not built.
3. **Pad leaves to one size.** It would waste space on every leaf, for ever. Not built.
4. **Let what has just rested into the pool regardless.** The pool is then over its limit, and spills its smallest extents, as it always could.

## Measured

The fourth, against the code before it, both with discards: 120 mounts each at 130,000 files a second, side by side on separate machines, once. We could not bring the state about with the default
settings in the ten minutes that we had, and the two were then alike. So the pool was cut to a quarter (`pool_extents=16384`) for the last 160 s.

| | Reused, in each 20 s of those | Stores grew, over the last 210 s | Space in use grew |
|---|---|---|---|
| Before | 0 to 4 MiB | 13.1 GiB | 9.5 GiB |
| After | 680 to 1,330 MiB | 9.5 GiB | 9.5 GiB |

In the simulation, with a pool of 64 extents and 512 single sectors free, twenty rounds reuse 4.2 MB where they had reused 1.1. That is now a test.

## The choice

The fourth, which is one condition. The pool can pass its limit by one settlement's extents. Single sectors still gather in the free tree, more slowly, and those that aren't discarded
on the way still take room on a sparse disk.

We did not look into the pool of the volume that failed, so the cause is inferred from the counters and from reproducing them. Nor do we know how much of that run's slowing was this bug: its
free tree must have had millions of extents.

## Afterwards

The long run was repeated on a new full volume, at 150,000 files a second and with the pool at its default. In 32 minutes 155 GiB were reused, as much at the end as ever. Space in use grew by 100 GiB and the stores by 104, where
the failed run had left some 86 too many. The excess still creeps up, by about 0.1 GiB a minute. The fix has a price: leaves now go to the disk [one at a time](058-why-merging-grew-dearer.md#the-options).

## The run that failed

240 mounts at 200,000 files a second on three billion, with the code of about `c87aabd`.

![The run at 200,000](../measurements/plots/archive-job-200.svg)

For 20 minutes the lag stayed under 9 s, the sorted files under 22, the leader under 2,550 MiB and every mount under 125 MiB. But merging and compacting went from 3 to 6.5 µs a file meanwhile.
In the 23rd minute merging fell behind, to 62 s; writers were slowed, the leader grew to 3,220 MiB, and the lag was coming down again when the run ended.

It ended after 29½ minutes because a store's own disk was full. The stores held about 380 GiB for 294 in use: freed leaves had stopped being reused.
The benchmark left no report, so we have no verdict on its answers. Servers and nodes were killed as they stood, with 45 s of commits
unmerged, and the volume checked clean in 630 s and 1,364 MiB.

Searches of the *old* files, in the run's eighth minute, took 77 ms at the median and 421 at p99 for a station's paths, and 102 and 512 with a huge tag beside it.
