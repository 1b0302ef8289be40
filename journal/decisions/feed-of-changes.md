# Changes are a walk of two snapshots, and the present is a temporary one

## The problem

An `rsync` that finds nothing changed would take 50 days for the archive. The aims: 1,000 changes among 100 million files in under two seconds, a million a minute,
and a follower that hears of a match within two seconds, with no gap or repeat across a failover.

## Finding what differs

`tree/diff.rs` compares layer with layer and drops equal pointers. That gives only suspects, since a merge moves items down. Directories' entries aren't read at all:
each file's own items have its names, and leaves of random names are the ones that merging rewrites most.

## Reading the present, and following it

Only the last was built. The others were rejected by reasoning, and have no numbers.

| Option | Why not |
|---|---|
| Read each commit's run, as first sketched | A run lasts seconds. After a failover or a slow reader, the walk to fall back on starts at the named snapshot, and would repeat all that was told |
| Walk the leader's latest pointers, with no pin, as a search does | The same. A search can go on in a newer view, but paths of two moments can't be applied together |
| Remember each file's last state in the follower | Memory grows with every change |
| **Temporary snapshots, each round from one to the next** | Chosen. There is one code path, and nothing to recover |

They are stored as a schedule's with an empty label, so the format is unchanged. Holds are only in the leader's memory. Tying them to a node's membership would have taken a record.

## What a line means

Paths that are right at each line's own moment would need the whole answer sorted, and invented names for swaps. So old paths are the first snapshot's, new ones the second's, and the answer streams in order of inode.
A query only filters lines. Calling a file that stops matching `deleted` was the alternative, and would mislead whoever acts on it.
A directory's `mtime` has no line by default. My first rule, to report one that differs from `ctime`, would have given a moved directory two lines.

## What went wrong

**The first listing of a million changes hung,** though every test passed. Readers that miss one page share one read. A window that had been read ahead, and wasn't being polled, owned such a read, and the lookup of a directory waited for it.
A stalled reader could have held up live reads in the same way. Now all reading is in tasks, which finish by themselves.

## Planted bugs

| Planted | Noticed by |
|---|---|
| Renewals are ignored; a new leader doesn't hold what it finds | `a_follower_that_lags…`, each |
| Temporary snapshots stay on a full volume | `a_temporary_snapshot_goes…` |
| Reading isn't in tasks | `a_reader_that_stops…` |
| Middle levels are ignored | The seeds with snapshots |
| Shared layers aren't asked; rights are ignored; a directory that comes into view brings nothing | `the_lines_lead…`, each |
| Spans are ignored | Not by that random history. `each_change_is_one_line…` now has the case, and does |

## Measured

By `bench/changes.py` on 100 million files, with a development build, and the whole cluster on three cores of a crowded machine. [The manual](../../docs/snapshots-and-backup.md#how-fast) has the figures.
A million changes spread evenly rewrite nearly every leaf of inodes, so that is close to reading both volumes, in one thread.

Beside a writer of 80,000 files a second on those cores, with a round each 500 ms, a synced match took 0.45 s and at worst 0.92 s of 20, and an unsynced one 1.5 s and at worst **2.15 s**.
The follower's node used an eighth of a core. So rounds now come as often as every 200 ms.
In one more run, beside 70,000 files a second, that gave 0.20 and 0.60 s, and 1.2 and 1.35 s. The machine's load differed between the two, and they were not alternated.
Not measured: a follower at the main job's peak, and what it costs that job. Snapshots replaced once a second [showed no cost](snapshots.md#measured).

## What it costs

- Any user can make the leader write up to five images a second, and each makes nodes read their writable mapped pages again.
- After a failover, temporary snapshots hold their space for a minute, even if they are released.
- A reader that stalls holds two snapshots until they take more than is free. No command lists them.
- An earlier release would show one that was left at a shutdown as `temporary-…`, to be deleted by hand.
