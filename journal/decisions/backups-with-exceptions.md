# A backup moves on, and remembers its exceptions

## The problem

A run either made the whole destination equal to its snapshot, or stayed on that snapshot for ever. So one file, or one user, stopped every later backup (F509).
It also trusted the snapshot over the destination, even when the volume had just lost files (F510).

## Options

| | Verdict |
|---|---|
| After any failure, compare everything the next time | One user's file would make each night read the whole volume |
| Mark troubled files in place, by their `ctime` or an attribute | It can't tell a file that we failed to copy from one that somebody removed, and an attribute may be just what doesn't fit |
| List them in the marker | An attribute has 4 KiB on ext4 |
| **List them in the staging directory, which stays while the exit is 1** | Chosen |

None of the others was built. Each path in the list has a reason: unfinished, removed, foreign or lost. The next run follows the paths through its moves, applies the changes everywhere else, and compares those subtrees in full.

## Telling a loss from a deletion

Nothing records which files a repair or a restore took. So the status has a *lineage*: the copy's id, the roster's timeline, and a count of repairs. If that has changed, or damage is listed, or the list of changes fails, every file that the volume lacks is kept.
A restore is suspected only if the backup's snapshot has gone too. Ceph has no roster, so there any new term counts.
Disks that go back together with all their witnesses need no claim. That is noticed only until the term and the commits have overtaken those of the last run.

## What it costs

A replaced file is synced before its rename, attributes are read back, and onto FUSE each file is synced. The first run after a repair reads both sides whole. None of this has been timed.

## What failed

The random test with strays found that a directory whose move failed took a stray into the staging directory, where a later run would have removed it. Such a directory now waits under another name, and is left in the top.
