# One rule says when a backup may let go of a copy

## The problem

An independent test of backups destroyed the only good copy of a file in two ways.

- **G1.** A leaf was damaged, its directory was moved aside, and a job made a new file at the old path. The run took that for a rewrite. So it did when a repair had taken a log and `>>` made it anew.
- **G2.** A run kept a copy as `.shoal-kept-…`, noted that only in memory, and was killed. The next one removed it.

That was the third round ([F516](../bugs/F516-backup-after-a-restore.md) to [F527](../bugs/F527-a-slow-clock-hid-a-change-in-the-destination.md)). Each earlier fix had added a test of dates, and each needless error an exemption from one.
Six places replaced or removed copies, and each had its own idea of what was protected.

## The rule

`crates/backup/src/disposal.rs` states it. A copy goes only once the run has seen that the volume has all of it, or that a user has changed or deleted *that inode*. Replacing and removing need a `Leave`, which only the rule gives.
Dates now only choose between two safe things: to keep a copy in its place, or beside its successor. These are gone: `is_only_damage`, `new_work_from`, `suspect_damage`, `was_never_repaired`, `kept_in_top`, and the separate checks in `whole`, `remove` and `make_way`.

## How to know which file a copy is of

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| The original's inode number, as an attribute of each copy | The copy must have just the original's attributes. `cp -a` would carry it back, and earlier releases' copies lack it |
| A manifest in the destination | A file too many in a copy that is called equal, and as large as the tree |
| The same inode at the same path in both snapshots | Not enough. An earlier run may have kept *another* file's copy there, and a salvaged file that is moved back has its old inode |
| Keep every differing copy after any damage or repair | Safe, and ten lines. But each file that is saved by a rename is then kept twice, and runs fail until `--repair` |
| **The last snapshot's file at that path, if it has all of the copy, byte for byte** | Chosen. It needs no new state, so it works on destinations of 0.2.0 and 0.3.0 |

The run then looks that inode up in the new snapshot. If it can be read, or is gone with no error, users have had it in their hands. If the run can't read it, the list of exceptions notes the inode, since the snapshot that showed it is about to go.

**A repair takes files without a trace,** so "gone with no error" needs one more witness. A repair now notes its number, and the ranges of inodes in doubt, on its report. If any repair since the last run has left no note, nothing is proved, and everything that differs is kept.
The report's text wouldn't do, since a file that lost both its name and its inode isn't in it. A record in the volume's state would have needed a new feature, and so `shoal upgrade`.

## The same kinds, elsewhere

Reading the code against the rule found these.

| Case | Now |
|---|---|
| With no snapshot, a file with a bad *sector* is moved aside and made anew. Removals waited for unreadable files, but replacements didn't | A comparison holds each copy that it replaces until all originals have been read (`backup-replaces-an-unreadable-file-by-its-namesake`) |
| On a full destination the damaged original is never read, so the good copy made room | Originals that weren't copied are read before anything that is held goes |
| The nearest exception counted, so *removed* or *unfinished* beneath *lost* lifted the protection | Any exception above a path that keeps it counts |
| A directory that a file replaced was set aside with whatever kept names it held | The rule is applied to all beneath it |

For G2 the name is the record: a comparison treats every `.shoal-kept-…` as lost, at any depth, and each run lists the directories where an earlier attempt may have made one. To save the list before each link would have cost a write of the whole list for each file.

**A wrong guess.** [F524](../bugs/F524-a-fast-clock-passed-for-a-rewrite.md) seemed to need a note of whether a repair is under way. It doesn't: a file that such a repair will take can't be read in the last snapshot either, so it never has a proof.

## Tested

`backup_histories.py` draws histories of writes, moves, links, damage, healing, repairs, restores, deleted snapshots, full destinations and kills at a drawn system call. Its model is the set of lines that users have given up.
Release 0.3.0 loses a line within 16 steps under three of the seeds 1 to 6. Our first version of the test mostly damaged the source's own directory, so that runs did nothing: its ballast was too large to be stored in the leaves.
The new code lost none under the seeds 1 to 35 and 40 to 63. Four of those first failed by faults of the model: it healed a block that was given up, took a file that was still being written for a copy, and twice didn't know that a new leader and no snapshot may mean a restore.
The model only demands exit 0 while users alone are at work. So it missed that our first notes of repairs all had the number 0, and proved nothing. `backup-tells-a-repairs-losses-from-users-changes` caught that. The seeds below 40 ran before that was mended.

## What it costs

- Under doubt, a changed file is read in both snapshots before it is copied. A run with no doubts and a list of changes does what it did.
- A comparison makes a link for each file that it replaces, and needs room for both versions. If room runs out it frees them and goes on.
- A rewritten file is now kept twice after a repair with no note: one by 0.3.0, one that lost nothing, one that was cut short, or one whose report was deleted. So it is if it was changed just before damage made its whole directory unreadable.
- 0.3.0 can't read a list of exceptions that has an inode in it, and refuses that destination until the list is gone.
