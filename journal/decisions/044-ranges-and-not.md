# Ranges are swept into windows, and cheap conditions lead

## The problem
A search gives files in inode order. That is what lets `and` skip, and lets a search whose blocks were reused go on after its last hit with no
memory of the others. But a range lies in the index in order of *value*, under up to billions of tags; and `not` names no entries at all.

All figures are from the volume of 100 million files in [docs/search.md](../../docs/search.md), on a busy machine. Each option that has figures
is still a setting of commit `c87aabd`, and was timed with `shoal bench search`.

## Putting a range in inode order
- **Merge the lists of all its tags.** That needs a cursor for each value, so memory grows with the range. Not built.
- **Answer in value order.** The first hit would come at once, and memory is fixed. But two ranges can't be joined that way, and a file that is
  retagged between two snapshots would be given twice or never. Not built.
- **Sweep** (`tags/sweep.rs`). A pass reads the range and keeps a Roaring bitmap of its files. If that outgrows its memory, the highest inodes are dropped
  and left to another pass. A file has one value for a key, so each entry just flips its bit, and the sorted files needn't be merged.

| 10.4 million unique values, `search_window_bytes` | First hit | Files a second | The process's peak |
|---|---|---|---|
| 1 MiB | 1.8 to 4.0 s | 260,000 to 340,000 | 44 MiB |
| **16 MiB** | 2.0 to 2.4 s | 3.9 million | 57 MiB |

Every pass visits every value, so a window that is too small costs dearly. 16 MiB holds 130 million inode numbers at the least. A range of
unique values across three billion files would thus take some 23 passes. That is worked out, not measured, and is the design's weak spot.

## Not sweeping at all
A sweep gives nothing until a pass is over, even if the rest of the query leaves 100 files. But a file's tags are in its inode, so a condition can
also be *tried* there. The cheap conditions lead, and their first 8,192 files or so are tried. Only if there are more is the range swept
(`node/search/plan.rs`). At first only exact tags could lead. Now, failing those, each range is read for 8,192 entries: those that end by then lead, and
if none does, every file is a candidate.

| Paths, `search_tried_files` | 0 | 8,192 |
|---|---|---|
| A station and a prefix of 33 million values | 5,300 ms | 4.9 ms |
| A prefix of 33 values and `has station` | 2,200 ms | 1.7 ms |
| The first 1,000 of `has cast` | 7,600 ms | 21 ms |
| The first 1,000 of a prefix of ten surveys | **15 ms** | 131 ms, the first after 11 |

The last row is the price. Ten long lists look as wide as a million values, but sweeping them is quick, and the trials were wasted. We guessed
that the cause was the batch, which has grown large by the time that the index takes over; starting it afresh gave only 150 against 90 ms in a test
build, and was left out. Counting values rather than entries should do better. Nor do trials help a range that only newer files meet: `cast=more-*` waits 0.8 s.

We nearly gave a wide range's first few hundred files early, out of order, which would have mended that. It was dropped on finding that the
Python package resumes a search by its last inode, as any careful client would: with one hit out of order it would have lost files.

## `not`
Beside a condition that names files, `not` only strikes some off, and skips like `and`: a station takes 0.6 ms, and 1.6 without a huge instrument.
By itself it needs a list of all files.

| The first two million files | The node's CPU | |
|---|---|---|
| A hidden tag on every file | 0.5 s, by `has survey and not …`, which stands in for it | 30% more entries in every commit of the main job, for a rare query |
| **Every inode number is a candidate**, and those that the index doesn't strike off are looked up | 4.5 s | nothing |

Whoever tags every file gets the first by asking for it.

## A query or a tag?
`shoal search MOUNT key=value` was promised for values of any bytes, and `survey=NR-* and depth_m>=200` is such a tag. No spelling can serve both. A flag
for queries would have kept the promise to the letter, and made the usual query silently find nothing when it is forgotten. So an argument that
reads both ways is the tag if some file has it. Every file is still found by its plain tag. But `k=a*`, where no file has that, now finds `k=ab` instead of nothing;
`--exact` keeps the old meaning. ([Entry 70](070-what-a-search-means-and-shows.md) reverses this: the data no longer decides.)
