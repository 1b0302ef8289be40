# Removing a disk (parked)

A disk could never leave its volume. `shoal disks` has landed. `shoal remove-disk` is written, in `8d4fa516`, and is parked for the reasons at the end.

## The design

1. **The accounts prove the disk empty, and no scan does.** The pool lends none of a leaving disk's space, and settlements put it into the free tree and draw none.
   Once it is one extent there, a record takes it out of the volume. The journal refuses that record unless every sector is free, so what a mover overlooks only makes the removal wait.
2. **Things move by records that exist.** One node rewrites spans under their files' locks. The leader copies tree pages as a merge of no runs, and index segments as a cut.
   Nodes give their grants back. Only the order is journalled, and a new leader scans again.
3. **A tombstone on the first disk stands in for the disk,** with its label and its signpost. Indexes, notes and the chain of signposts stay as they are.
   A process that hasn't heard reads the tombstones when a disk fails or is silent.
4. **The first disk is emptied and then moved,** since it has the journal.

These were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Take each freed extent out of the accounts at once | Millions of extents in every checkpoint, and hard to cancel |
| Replace the signposts by the table of disks | That is in the checkpoint, which may itself be on an added disk |
| Wait until every process has heard of the removal | A paused one would hold it up |
| Move the index by a purge | It rewrites the whole index, and keeps to no set rate |

## What was seen

Its six scenarios and two tests of real processes passed, at the first try. One of those kills the leader, a mount and the leaving store under load, deletes the store, and checks and restarts the volume.
The scenario with random faults has 12 seeds. With 400, 29 failed:

| Seeds | Failure |
|---|---|
| 27 | The removal waited for a mount. The scenario starts no node once the workload's have gone, which the command does |
| 1 | It waited for room on the other disks. Not examined |
| 1, seed 228 | A create gave `ENOSPC` where the model allows none. Not examined |

None showed lost data, or a problem in the checker.

## Before it can land

- Explain those two seeds, and give the scenario a node that stays.
- `sim/filling::a_volume_can_be_emptied_whatever_its_files_and_under_holds_and_damage` fails with it: the emptied volume holds 39,845,888 bytes of 53,477,376. The cause is unknown, and it wasn't run without the change.
  The other 367 tests of `sim/` and `hostile/` passed.
- Protocol 16 has since been recorded, so its new fields need `Since`. `Handle` must pass on any method that `Disk` has gained.
- Not done: a planted bug, the trials of added disks and copies, Ceph, its promises, and a measurement of what it costs while no disk is leaving.
