# Tags from a manifest

## The problem

Scientists keep tags in spreadsheets. A shell loop over one is slow, and stores `300\r`, which no range finds. The aims: 50,000 files a second, fixed memory, and no change at all after a mistake in any row.

## The design

**Two passes over one read.** The first parses each batch, writes it to a temporary file, and hands it to the mount with no tags. That follows every path and checks every permission, by the very code that later sets them.
The second reads the batches back. Reading the manifest twice would have needed no file, but a pipe can't be read twice, and a spreadsheet may be saved again in between.

**The bulk retag of [124](124-tags-in-bulk.md) now takes a change for each path.** Its rule holds: the mount only ever says yes, and the rest gets system calls. Those go through `openat2` with `RESOLVE_BENEATH`, so no row leads out of the directory.
A batch is sorted by path, and rows with one path are joined, since threads apply a batch in no order. Two hard links of one file in one batch are applied in either order.

**What the `csv` crate leaves to its caller.** It has no bound on a record, and takes a quote that is never closed for a last, long cell. So its source gives a line at a time and counts, and a marker follows the manifest.

**Numbers and dates.** A value is stored as text, and a range finds only `1234.5` and `2024-03-01`. What has one meaning is converted, and what could have two is refused.

## What was found

Of 72 ways to save one small manifest, 41 gave the same tags, 10 were refused by row, and 8 differed on purpose. Three changed the keys, rightly.
One was misread: thousands grouped by a no-break space. That, the typographic minus and dates such as `1-Mar-24` are now dealt with.
Dates saved as serial numbers, accountants' negatives, full-width digits and units in cells are stored as they were typed.

## Measured

`bench/tag-import.py` on 500,000 of the main job's files, three tags each, through a mount that had seen none of them, with both passes and the sync. Three runs on 32 cores, without link-time optimisation:

| The rows | Files a second |
|---|---|
| In a search's order | 43,783; 47,371; 50,124 |
| Shuffled | 18,146; 19,203; 20,962 |

So the aim is missed, narrowly for a manifest in order. In one run on a crowded machine the check was a quarter of the time, and the node's profile was flat.
Only a batch is sorted, so shuffled rows presumably visit each leaf once for each batch. Sorting the whole temporary file is untried. Neither Python nor ten million rows has been timed.
