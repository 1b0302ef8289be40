# What ScoutFS does, and where we differ

## The problem

ScoutFS is the one production system with the shape that the customer fixed: private logs on a shared
disk, an elected server, and an index of extended attributes. Its release notes are years of
finding out where that shape hurts. We wanted its lessons without its code, which is GPL.

The table in the starting design was read from ScoutFS v1.33. We checked its constants and the release
notes that it cites against that release; we did not run it. Figures "for ScoutFS" anywhere in these
documents are the customer's measurements.

## What its history teaches

| Release | What went wrong | The general lesson | What Shoal does |
|---|---|---|---|
| 1.19 | One slow mount kept a merge from starting, and logs piled up | Any step that needs *all* nodes fails as often as the worst node | Commit order is version order, so any prefix of commits can be merged and nobody is asked |
| 1.29 | A log left behind by a mount stopped merging for good | State that a dead node leaves must need no special care | A committed run belongs to the volume, not to its writer. What is left of a dead node is a grant and some orphan items |
| 1.7, 1.26 | Blocks were freed twice, and found much later | Check a free when it happens, by the one party that can | One function, `Accounts::apply`, judges every movement of space; the checker proves the total |
| 1.15 | Finishing a merge needed more than one commit could hold | No step may need an unbounded record | Rounds shrink until their record fits; deletes, reclaims and compactions go in pieces |
| 1.18 | Compaction stuck at one offset, and searches grew ever slower | Backlog must be visible, and must push back | Backlog paces writers, and `status` shows it |

## Where we differ

| | ScoutFS | Shoal | Entry |
|---|---|---|---|
| A node's log | One B-tree, changed over many commits | One immutable run for each commit | [03](003-commit-order-is-version-order.md) |
| A read under backlog | A Bloom block for every log | Only the runs that the grant names | [03](003-commit-order-is-version-order.md) |
| What a lock covers | A group of 1,024 inodes | Any range of keys, split on conflict | [04](004-locks-on-keys.md) |
| One directory, many writers | A commit for every turn | Each writer holds its own names | [04](004-locks-on-keys.md), [05](005-busy-directories.md) |
| An operation | Takes its locks in order, by hand | Runs, finds what it lacks, and runs again | [06](006-operations-that-run-again.md) |
| Who leads | A quorum protocol, and a script to fence | The disk | [07](007-the-disk-decides.md) |
| Free space | Trees of extents, filled into each mount | A pool in memory over a tree on disk | [08](008-free-space.md) |
| An index entry | A hash of the name, so candidates only | The key and value, so exact answers | [12](012-lists-of-inodes.md) |

## What we kept

Pointers that show a reused block, and a search that restarts when it meets one. We go by checksum
where ScoutFS goes by sequence number, which also catches a block that was rewritten as file data.

## What it costs

ScoutFS is a kernel module and pays nothing for FUSE, which is most of our cost for a small file. It also
spreads merging over the mounts, which scales further than our one server, at the price of the bugs above.
