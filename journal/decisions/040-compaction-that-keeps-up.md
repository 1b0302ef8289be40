# Compaction that keeps up

## The problem

Library nodes making empty files ran at over a million a second for ten or fifteen seconds, and then fell to a third of that.
Merge lag stayed under 4 s; it was chunks that piled up. One thread compacted them, at [3.3 to 5 million entries a second](012-lists-of-inodes.md),
and a million files bring 3.3 million.

It also fell further than it had to. A job took in whatever waited, up to 2,048 chunks, and an entry costs more the more inputs there are: about 230 ns
among 240 chunks and 340 among 960 smaller ones, in one thread's CPU time. So compaction got slower as it got behind. In one run of 16 s it finished seven jobs.

## What changed (`886aa32`)

- **Whole lists are merged, not entries.** Each node has inodes of its own, so the lists of one tag seldom overlap. They are laid end to end in the order
  of their first entries, and the sort that follows finds little to do.
- **A tournament with offset-value codes** picks the next list, mostly by comparing integers and not tags.
- **A job takes at most 256 chunks, and up to four run side by side.** They are published oldest first, so only neighbours are ever merged.
- **Higher tiers slow writers too.** Four jobs can make sorted files faster than one lane merges them, and nothing would have bounded their number.

These went in together, so we can't say what each was worth. Handing jobs to the standbys was not tried: the leader has threads to spare.

## What it gave

240 nodes for 30 s on 16 busy cores, run alternately. The second build also has all other work up to that day.

| Thousands of files a second | Mean | Last quarter | Most chunks waiting |
|---|---|---|---|
| Before | 802, 784, 877 | 384, 347, 448 | 5,941; 5,729; 5,584 |
| After | 1,171, 1,244, 1,148 | 1,240, 1,221, 1,319 | 321; 481; 339 |
| Before, in an earlier series | 899, 862, 870 | 515, 434, 528 | 4,677; 5,157; 4,910 |
| After, in that series, built without optimisation across crates | 831, 792, 728 | 897, 815, 778 | 308; 441; 287 |

The last row is flat, but its mean is *lower* than before. It was not a fair race, which is why we ran the first series.

One run on all 32 cores, at five or more runnable threads to each, peaked at 2.4 million and swung down to 150,000. At most 1,888 chunks waited, but
merge lag reached 8.8 s. We have not shown that two million a second can be held.

## Slowing writers: right only if the limit fits the speed

Offered twice what compaction was allowed to take, 240 nodes settled within ten seconds at that speed, 200,000 files a second. The standard deviation
from second to second was 15%, and the slowest node got 80% of the fastest. But that was with `backlog_entries` at three seconds of compaction.

With the default, which was twelve, they ran free for twenty seconds, came down to the right rate, and then **sank to half of it**. The pressure that
gives the right rate needs 16 million entries to wait, which is 24 s of commits, or 6,500 chunks. That many chunks make more pressure than their entries do.
And slowing a node doesn't make it commit less often, so the count falls only once the large chunks of the fast time have all gone.
[31](031-a-backlog-that-costs-little.md) suspected this for runs. The default assumes that compaction takes some millions of entries a second.

We left it so. Limits in *seconds* of backlog would fit any speed. But the speed has to be measured, and at a low load it is all overhead, so a burst
would be slowed for nothing. That needs building and comparing. Until then [compaction.md](../measurements/compaction.md) says what to set.
