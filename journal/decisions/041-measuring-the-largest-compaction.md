# Measuring the largest compaction

## The problem

The largest compaction must stay within 256 MiB, as seen from outside, and lose under 10 s to a failover. Left alone, it happens once in hours of ingest,
in a process whose cache and merges take over a gigabyte. And an operator who has deleted some tags had no way to get their space back.

## What we chose

**`shoal compact`** asks for what the leader already did to an index that was mostly dead: all sorted files into one. Only the first slice needs the
other lanes to stand still, so that one is tiny. The highest lane then finds the file unfinished, as it would after a failover. There is no second way to
compact, so the benchmark measures the real one.

**Memory is the kernel's peak for a newly elected leader.** Counting allocations would leave out what the allocator keeps, and a compactor in a process
of its own would not be the code that runs. The cost is that the figure includes all else that a leader holds, 37 to 164 MiB before the compaction
began. It is an upper bound.

**A slice is limited by bytes as well as entries.** Eight million entries are 4 MB if their values are common, but 8 GB if each is unique and 1 KiB long.
That would be the spare space needed, and some twenty seconds of work to lose. Eight bytes of a tag now count as an entry, and slices
come at most a second apart with every kind of value that we tried.

[compaction.md](../measurements/compaction.md) has the results, and [42](042-a-range-that-cannot-be-starved.md#at-50-gb) those of the 50 GB file.

## What failed

- The first two tries at a 50 GB file outgrew the 60 GB that we had. We had made neighbours' values alike, so that the main tree would compress to
  almost nothing. It did, but every page is rounded up to a sector, so it took 282 bytes for each value. Pages of 64 KiB and four values to a file fitted.
- That run reported 138 s between slices. The request had been waiting for an earlier compaction, and the benchmark's clock was already running.
  It now starts when the compaction does. The 50 GB file was not compacted under the benchmark's watch again.
- The first scans passed at once, because the index was 137 MB and was read before anything could be freed. At 3 GB one of them
  [starved](042-a-range-that-cannot-be-starved.md).
