# Hedged commits

**They are off by default.** They won in the simulation, and [lost on separate machines](../measurements/separate-machines.md#6-hedged-commits), three times of three.

**The problem.** On [36 stores](../measurements/separate-machines.md), sync p99 was 100 to 400 ms by half minutes, and the limit is 250. A few stores are always slow there.
A node writes its commits to one store for a minute or more, so each store has 3% of all syncs, and the slowest alone sets the p99.

**The experiment** is in the simulation, so its times are virtual: 36 stores, one server, default settings but for a pool of 256 MiB, grants of 2 MiB and a journal of 4 MiB.
24 nodes each rewrite 40 small files and sync, about seven times a second. Round trips take 2 to 4 ms, and three stores answer 10 to 50 ms later.
Each row is one seed's second half minute, of about 4,700 syncs, on reused space. A flush there costs the same whatever others have written, and computing is free.

| Each change alone | p50 | p90 | p99 | p99.9 ms | |
|---|---|---|---|---|---|
| None | 18 | 26 | 64 | 70 | |
| A grant stays on one disk | 18 | 25 | 64 | 69 | Kept |
| The journal's disks are filled last | 18 | 24 | 64 | 72 | Kept |
| The next batch is written while the first store is told of the last | 16 | 21 | 62 | 66 | Reverted: `5ac76174` |
| **Hedged commits** | 18 | 22 | **27** | 32 | Kept |
| All four | 16 | 19 | 24 | 28 | |

| Worse weather | None: p50, p99 | All four |
|---|---|---|
| Six times a second, a store other than the journal's also stands still for 100 to 300 ms | 18, 168 | 16, **29** |
| One of the three slow stores is the first | 117, 202 | 105, **188** |

## What was chosen

If a flush takes 10 ms, and three times the node's usual, the node writes its run and chunk again on another disk, and commits whichever copy is durable first (`node/hedge.rs`).
It keeps log space on two disks for that, and gives back what it has on a disk that was late. So nodes drift away from slow stores, and the leader needn't know which those are. No message or stored type changes.

- **It costs** a second grant for each node, and two records of the journal for each move. 0.3% of commits were hedged, and 3% with the stalls. Where all stores are slow the delay grows with them.
- **It doesn't help** a commit with file data, whose items hold the data's addresses; a volume with under eight disks, or under an eighth free; or a slow store under the journal. That last needs a journal that can move.
- **A planted bug** handed the losing copy's space on before its flush returned. The late write then damaged another node's file, and `sim/slow_stores` caught it.

## The others

- **Overlapping the journal's two round trips** took a tenth off, for 31% more batches, and so more packets at the leader. Its timing also failed two scenarios, with no wrong answer seen.
  In `sim/old_files` the standby that searches won the election: it yields only to a leader that beats often. In `sim/followers` a search asked its standby once more than expected, which wasn't traced.
- **With sixteen disks or more, the journal's two are filled last.** A store's flush covers everybody's writes, so each sync waited for the merges on those two. Of 300 MiB written to 16 disks they now get under 8 MiB each, journal included, where they got about 20.
  The simulation can't show what that gains in time. It costs up to an eighth of the stores' bandwidth.
- **We had guessed that commits wait for many stores.** The other 34 stores had 1.8 flushes for each commit, merges' included, with or without grants from one disk. But these commits and grants are small. It is kept because a node then meets fewer stores.
- **Two commits in flight,** so that a sync needn't wait behind one, wasn't built. The experiment has no recalls, and so never has that wait.
