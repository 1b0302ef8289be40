# Format 10: room for later work, and one way in from 7, 8 and 9

**The problem.** Snapshots, quotas, released files and rolling upgrades each need something on the disk, and there was nowhere to put it. Three formats were read by special cases spread over
`format`, `disk` and `server`. No volume of 8 or 9 was kept, so nothing showed that they still opened.

## The room

| Need | Chosen | Not chosen |
|---|---|---|
| More in an inode | A tail of numbered fields, to the end of the value. An empty one is no bytes, so no old inode is rewritten | A flag or a count in front: a byte for each of three billion files, and a rewrite of them all. Hidden attributes: they can spill, and are listed |
| More in the state | Features by name, each with bytes of its own. They come first in the checkpoint, and records are decoded one at a time, so an unknown one is named before anything of it is met | Bits, as in ext4: an old program can give only a number. Serde fields with defaults: postcard has none |
| Disks that can leave | A table in the state, which each leader brings into line with the signposts | Dropping the signposts now: the checkpoint may lie on an added disk, so something must lead there first |

Nothing uses the tail yet, and only the checker reads the table. An unknown feature is met only as the state is read, after the election. Such a server costs one more failover.

## The migration

**The first plan was one atomic step:** read the old state, write a new checkpoint, switch the superblock. It fails on the volumes that need it most. Five of the nine full volumes that are kept
owe their checkpoint areas 0.5 to 4.3 MB, with 1.8 to 6 MB free. They must still be read, and take `add-disk`, which is a journal record.

So old state is **translated as it is read**, by a crate with no I/O below `disk`, and record numbers stay as they were. The checker, the leader and a node's own look at the state all get it without a write.
The superblock's version says which layout its checkpoint has. That showed a trap: a repair sealed the good superblock anew, with today's version. It now copies the sector.

The translated state has no features, and the remaining work is that of turning two on. Each is one record, so a crash needs no other marker.
A test records what a loss of power would leave at every write and flush of an upgrade of each kept volume, with the last sector torn. It checks each of those, and upgrades the first 24 and every eighth again.

## Who cuts long items

| Option | Why not |
|---|---|
| The leader, before it serves | By estimate an hour for three billion files, again after each crash. And a read-only volume gets its space while mounts are running |
| The leader, beside the mounts | A mount's cached item would be replaced under its lock, and its next change wouldn't balance the ledger. Fencing them all loses their file locks |
| A node inside each server | A second way to start nodes, for one use |
| **The leader finds, and mounts cut** | Chosen. It is an ordinary transaction, so locks, space and crashes are dealt with already |

The cost is one pass over the metadata, which a failover starts again, and a call and two flags in the protocol. With no mount nothing is cut, but then nothing is changed either.

[The reserve](../bugs/L60-L73-L102-full-volumes-of-earlier-formats.md) and [mixed releases](../bugs/N2-releases-mixed-by-mistake.md) have entries of their own.
