# Keeping the link to the store busy

## The problem

One mount read a large file at a third of what its store could send, and a synced file took 1.7 to 1.8 times two flushes and a round trip.
Both waited for one answer before asking the next question. `shoal bench data` shows it, by doing the same work on a bare store.

## First, the benchmark was wrong

Writes ran at either 300 MB/s or 2,000, on the bare store and in files alike, even on tmpfs. The virtual machine gives free memory back to its host,
and the first touch of a page is slow; whichever side came to new memory lost. The benchmark now writes and deletes a plain file before each part.

## The steps

Through mounts on an 8-core machine that ran nothing else; three runs of each, the first four rows alternately. MB/s, with four nodes for "all".

| | Synced file, ms | One writes | One reads | All write | All read |
|---|---|---|---|---|---|
| The bare store, range | | 1,673 to 2,197 | 2,059 to 2,978 | 2,540 to 2,961 | 3,894 to 4,689 |
| Before | 2.42, 2.40, 2.08 | 1,384, 1,276, 1,458 | 946, 720, 964 | 1,131, 1,992, 1,801 | 2,411, 2,331, 2,200 |
| 1 and 2 | 2.20, 2.19, 2.13 | 1,363, 1,435, 1,286 | 1,655, 1,552, 1,432 | 1,964, 2,329, 1,037 | 3,068, 3,560, 3,127 |
| 3 | 2.36, 2.21, 2.08 | 1,316, 1,301, 1,295 | 1,381, 1,414, 1,437 | 2,145, 2,312, 2,192 | 3,280, 3,259, 3,167 |
| 4 | 2.10, 1.92, 2.12 | 1,483, 1,656, 1,330 | 1,473, 1,741, 1,366 | 2,136, 2,250, 2,226 | 3,214, 3,465, 3,600 |
| 4 again, alternately with 5 | 2.16, 2.05, 1.98 | 1,285, 1,479, 1,292 | 1,549, 1,774, 1,401 | 945, 2,281, 2,167 | 3,443, 3,430, 3,118 |
| 5 | 1.99, 1.98, 1.98 | 1,422, 1,447, 1,302 | 1,661, 1,883, 1,781 | 1,987, 2,227, 2,307 | 3,158, 3,616, 3,342 |

1. **Reading ahead, by address** (`node/fs/ahead.rs`). What is fetched is kept under its place on the disk, and a pointer's checksum decides later whether
   it is right. So it needs no lock and no invalidation. And it can run along the disk past the end of a small file, into the files that were written
   next, without knowing them: 4 KiB files went from 38 to 44 MB/s to 54 to 63. Answers go to the kernel as slices, uncopied.
2. **A flush goes right behind its writes,** in commits and in the journal. The store always kept that order, so the wait bought nothing.
3. **No gathering of sectors into one buffer, and grants of space sized by the last commit.** We expected a gain for one writer, and there is none.
   It stays because it drops a second copy of each commit's data, which makes room for the next step.
4. **The next commit's data is sent while this one waits** for its flush and its reply. A sector that is overwritten meanwhile is simply sent again, since
   writes land in order. The gain is small, and not beyond the spread: 68 to 80% of the store's rate, from 65 to 79%.
5. **Checksums of what is read ahead are worked out on another thread:** 6 to 27% more in each pair of runs.

A lead of 32 MiB in place of 8 gained nothing (1,322 and 1,409).

## What it costs, and what is left

A node holds up to 16 MiB that it has read ahead, and its other reads can queue behind that. A reader that stops early has wasted up to twice what it
read, or 512 KiB.

The rest is FUSE. At step 4 a library node wrote at 95 and 108% of the store's rate, and read at 88 and 102%. Through a mount each mebibyte is copied once
more while its caller waits, and takes two requests if the buffer isn't aligned to pages, as the benchmark's isn't. A synced file's own requests
added 0.3 ms in one pair of runs, which is what keeps it above 1.5.
