# One old disk among several

## The problem

A store that was rolled back was noticed only by a client that had seen it further on. A trial stopped everything, put back an older copy of one of two stores, and started again.
The copy was served and took a sync. Searches exited 0 without their hits, and the volume stayed damaged when the true store was back.

## The options

Only the last was built. The others were put aside by argument, and have no numbers.

| Option | Why not |
|---|---|
| Mark the disks at a clean stop | It says nothing after a power loss. |
| The leader stamps every disk along with each batch | A disk that lacks only the last stamp has lost power, or is a copy from just before the last sync. Nothing tells which, and an idle volume makes that copy a likely one. |
| Stamp first, and then write the batch | It is sound, but is one more round trip in every commit. Ceph has to do it: see below. |
| Each batch carries each store's bare count of flushes | An old disk can catch up, since every write to it counts. |
| Move the journal's mirror to the second disk | A volume that has one disk, and is given another later, would have to move it while running. |
| **Each batch carries each store's progress, and the second disk has a spare of the last two** | Chosen. `docs/promises.md` has the argument. |

Progress names the store's boot, and a store remembers where each boot ended. So nothing that is done to an old copy after it starts makes it pass. It counts saves too, which covers fences and terms.
The evidence about a disk must land on another, and only the writer knows it in time. So a commit carries it, and so must any other message that asks for a record which points to the sender's writes.

An old first disk takes the journal with it. A mere count on the second disk isn't enough: it is written at the same time as the batch, so a first disk that lacks just that batch might only have lost power.
With the whole batch there, the question needs no answer.

*Notes* on every disk cover what has no batch: a checkpoint, which replaces its batches; a new leader, which acts on a last batch that may have no spare; and several old disks at once. They take no room in the
ring, so a leader that crashes over and over can't fill it with them.

**Ceph** counts no flushes, and a snapshot can fall between any two writes that run side by side. So on a volume with several images the leader raises each image's stamp *before* it writes a batch. That is one more
round trip, which we wanted to avoid, and found no sound way to. A volume with one image doesn't pay it.

## What went wrong on the way

- A progress from another boot was at first checked by the journal's writer, whose failure ends the leader. The test of broken nodes then hung. Now it is checked before the commit is queued, and only that commit is refused.
- A mount that waits for a leader on the old copy remembers that copy's boot. Shown to the true disk, that would have shut it for good as rolled back. A store now refuses only that client, if it saw less than the store began with.
- One flipped bit in a store's count of flushes read as zero, which would now have refused a true disk for ever. The count is kept twice.
- We guessed that `--accept-rollback` should let a refused disk in. It doesn't: every restore on Ceph needs that command, so it would switch the check off just when it is needed.

## Planted bugs

Each was switched on in a copy that was never committed. The seeds are the 300 from 2³⁸, which end with a blackout and an old copy of one disk.

| The bug | Seeds that fail | Scenarios in `sim/stores.rs` that fail |
|---|---|---|
| No disk is asked how far it has come | 95 | Four |
| No spare is written | 1 | `a_disk_that_lacks_only_the_last_sync…` |
| The spare isn't taken for the last batch | 0 | The same |
| A node's progress is ignored | 0 | The same |
| No notes are written | 0 | `an_old_disk_is_refused_after_a_crash_anywhere_in_a_checkpoint`, which was written because nothing else there failed |

Random seeds seldom meet the narrow cases, since the power has to go within moments of the copy.

## What it costs

With several disks, a batch is written three times instead of twice, and waits for two flushes that run side by side. So no commit is acknowledged while the second disk is away. That disk gives up to 16.25 MiB to the spares.
Any volume writes a note on each disk once a heartbeat while it is changing, and a takeover has one more flush.

One build with the new writes switched on and off was run alternately, on a machine so crowded that only a large difference would show:

| | With | Without |
|---|---|---|
| A lone `fsync` of 4 KiB on two stores, median in ms | 2.55, 2.56, 2.59 | 3.00, 2.42, 2.47 |
| The main job on two stores, 4 nodes at 4,000 files a second for 6 s, median sync in ms | 4.2, 3.6, 4.0 | 4.9, 3.7, 3.5 |
| A lone `fsync` on two Ceph images, median in ms | 15.2, 16.4, 19.2 | 8.1, 21.5, 22.8 |

The figures for Ceph are noise. Expect it to take one more small write's time.
