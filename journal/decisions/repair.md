# Repairing a volume in use

## The problem

Keys that were given up failed for good. They couldn't be deleted, the checker listed them for ever, and the index could never be rebuilt. The only way to a clean volume was to copy it. A repair has two traps:

- **Old data.** Without a page of a run or a middle level, the tree beneath still has the *former* values: deleted files, old modes, and spans whose sectors now belong to other files.
- **Half a repair.** If lost keys simply read as absent, a lookup says `ENOENT` and a read gives zeros, until the rest is done. A crash would leave it so.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Offline, like `fsck` | It stops every node for as long as several passes over billions of files take, and needs its own writer of trees and checkpoints |
| The leader rewrites the lost ranges in one record | It must also change entries, link counts and `lost+found`, under locks that only nodes take |
| Open the ranges, with a flag in each doubtful inode | A new check on every path that loads an inode, and no place to flag a name that is missing |
| **Quarantine:** the keys are merged again, but fail for all but the repairing node | |

Readers already fail on a shard's list of damage. So quarantine is one more kind of damage, which merges ignore and which the repairing node strips from its copy of the tree. All the fixing is then ordinary transactions, with ordinary locks. Nobody sees a half-done state, and a second run starts from the items alone.

## Decisions within it

- **Nothing within the lost ranges is believed,** even if it came from a later run and is in fact current. Telling which would need each item's origin to be carried through merges. One rule is easier to trust: names come only from sound inodes, and a doubtful file goes to `lost+found`.
- **A directory stays if a sound entry names it,** but as root's with mode 0700. An old mode or ACL could let in somebody who had been shut out. The list gives what was last known.
- **Doubtful spans are copied, and never freed.** Deleting such a file in `lost+found` would otherwise free another file's sectors. For the same reason the repairing node reaps no orphans.
- **Lost space is freed like any other,** as what no structure claims. Rebuilding the free tree would have stalled writers, and must read each snapshot, which may share the bad page. This way the usual test by address gives snapshots their part.
- **The index is built anew,** and the ledgers corrected to what is found. Taking out only the lost inodes' entries would read the whole index too, and fail if that is damaged as well.
- **Of a damaged run, only the bad pages are in doubt,** though all its ranges were waiting.
- **A file must be closed before it is moved.** A descriptor would go on reading it, zeros and all.

## What we got wrong

`sim/repairs.rs` loses from one to twelve random pages of trees, middle levels and runs, and repairs beside a writer while the repair and the leader are killed. At first 8 of 12 seeds failed, all while planning:

| We assumed | But | Now |
|---|---|---|
| Reporting a bad page as a reader would makes the leader list it | It ignores a report for a key that other damage already blocks | A stage of the repair has it look regardless |
| A directory that isn't in doubt can be read, to spell a path | It can still be waiting for a damaged run | The survey remembers each directory's name |

Then about half failed later on. Deleting an inode left it out of the commit's sums. And a repair that had been killed counted as a node that is away, with every file open, so the next one refused; it now waits. With those mended, 432 seeds passed.

| Planted bug | Caught by |
|---|---|
| Doubtful spans are kept, and not copied | The checker, at the first seed: sectors had been reused |
| Doubtful entries are kept | The first seed: a name had come back |
| Every node can read keys in quarantine | The second seed: a file that was synced meanwhile was gone |

## What it costs

Six passes over the metadata, each in one task: pages, two surveys, index, totals and space. The last three could be one. They were left apart since two existed, and a repair is rare. It has not been timed on a large volume.

On an undamaged volume of about 228,000 files, `shoal repair --dry-run` took 0.22, 0.21 and 0.22 s to find nothing to repair (`96970923`, without link-time optimisation, on 32 virtual cores, just after the files were written). A repair of real damage wasn't timed.
