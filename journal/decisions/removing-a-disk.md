# Removing a disk

A disk could never leave its volume, and an archive outlives its disks.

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

## What an independent review found

Its first tests passed at once, but 29 of 400 seeds with random faults did not. None of these faults lost data.

| Found by | Fault | Now |
|---|---|---|
| Reading, then a scenario | **A stale search.** A standby that can't reach the first disk asks the second who leads. A removed disk whose store runs on keeps the old term for ever | The standby believes no disk that its copy of the state lists as emptied |
| 3 seeds in 400 | `ENOSPC` on a volume with room. The budget follows queued records, and the allocator published ones. In between, the disk's free space was taken off twice | It is taken off only while the queued state has the disk. Two attempts at a scenario missed the moment, so only many seeds show it |
| A new scenario | With disk 1 gone, an old first disk was refused, but as a damaged journal, and only after a server had taken the lead on it | The next disk's receipt has the first's progress |
| A seed with snapshots | The status called a disk "empty, and unused" while a snapshot kept it in the volume. Up to 64 KiB of held space stays resting, and is counted as free | It names the snapshot |
| Reading | The leader could read a tombstone that it had not yet flushed, and report the disk as gone | It reads none while it writes them. No test forces this |
| Reading | With both copies of the tombstones damaged, a new leader wrote an empty list | It writes those that it remembers |
| Reading | The feature was turned on before `shoal upgrade` | Refused |

27 of the 29 seeds only lacked a node, which the command starts and the scenario didn't. Two in 400 wait for room, rightly: their workload fills the other disk during the move.
The scenario now adds a disk then, and only for such workloads. Keeping room for the move would make writers fail sooner, and wasn't built.

Now 400 seeds pass, and 64 of each of the ranges for middle levels, helping servers, spread locks, rings, absences and queries. Of 64 with snapshots, three wait for one that the scenario never deletes.

`sim/filling` once failed with this change, by holding 74.5% of an emptied volume where it wants 75%. That test removes no disk, but new timers change every seed's schedule.
It hasn't recurred, in 49 seeds with the change, so its cause is not known.

## Planted bugs

| Bug | Noticed by |
|---|---|
| The mover doesn't check that a sector is still the one that it read | Random faults |
| A removed store's signpost is believed | Processes that slept through a removal |
| Moved pages lose their parity | A new scenario |
| No receipt on the next disk | A new scenario: the old first disk is served |

## How fast it is

`96970923`, without link-time optimisation, on 32 virtual cores, three times on a new, idle volume with three stores and eight mounts. It held four files of 256 MiB, 20,000 of 16 KiB, and about 208,000 of the main job's.

`shoal remove-disk 2 --rate 100GiB` took 7.85, 7.88 and 8.12 s, for a disk with 469, 502 and 523 MiB in use. That is about 64 MiB a second with no limit in effect, which is below the default rate. One small size can't tell fixed waits from the speed of copying, so it says little about a large disk.
Afterwards the checksums of the 20,004 larger files were right, and `shoal check` was clean.

## What it costs

While no disk is leaving, a sync or a search makes no further request. Each call to a disk other than the first takes two more locks and up to two allocations, and the leader's news is three bytes longer.
A process reads two more sectors as it opens the volume or follows a signpost, and twice a second while a disk is silent. This is from reading the code, and was not timed.

Once disk 1 is removed, the journal has no spares, and each batch takes a second flush for its receipts. Spares on another disk would need room at a fixed place there.

## Not explained

- Confined to one core, `remove-disk-of-format-7` hung once in two runs, before it had ordered any removal. The mount's prompt thread, at real-time priority 2, spun for four minutes while its bulk thread, at 1, was runnable.
  Stopping the process for a moment ended that. It looks like a priority inversion. Where it spun isn't known, nor whether it happens without this change.
- Two tests of `hostile/nonsense` failed once, on a machine with ten runnable threads a core. Their output was lost.

## H660: a removal that stalls

An independent check wrote one file of 100 MiB to 15 disks of 128 MiB, with `rest_time=100ms` and `merge_delay=200ms`, and removed disks one by one. Going from three to two, the move stopped 17 to 30 MiB short, four times of four.
It named no wait, the space in use doubled, and creates gave `ENOSPC` until `--cancel`. Nothing was lost. One removal from three disks with default settings finished, as did all with disks of 1 GiB. The cause is unknown.
