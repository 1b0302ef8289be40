# Totals ride on commits, and a tree is relabelled while it is in use

**The problem.** Nobody could tell who uses how much without `du`, which does about 6,400 files a second through a cold mount. One user could fill the volume.
The aims: the totals of the volume, a user or a quota's tree in 100 ms, for under 2% of the main job; any other directory 50 times as fast as `du`; `EDQUOT` everywhere within 2 s, and never below 80%.

Only the chosen design was built. The others were rejected by reasoning.

## Where the totals are

| Option | Outcome |
|---|---|
| Items, under locks | Every create by one user would need one lock |
| The leader reads each run | Work for each file at the leader. A run has only the hash of what it replaces |
| A second record beside each commit | The two can fall into different batches |
| **Sums inside the commit** | Chosen. About ten bytes for each user and tree in it, and no packet. They use a third value of the tag of the commit's optional chunk, so old journals read as they are |

Everything that the leader knows of trees is a sum over inodes, even which directories have quotas and which are being relabelled. So one subtraction serves the checker, and one the upgrade.
Removing a directory removes its quota with no code for that, and a snapshot's image has its own totals.

The plan was to sum in `logs.rs`, from each item's old and new bytes. But a node must know its uncommitted use in order to refuse, and must bound the lines in a commit.
So `File::store` counts, from the inode that it has decoded anyway. Builds with assertions count again from the bytes at each commit. Bytes take 128 bits, since three sparse files overflow 64.

## Which tree a file is in

| Option | Outcome |
|---|---|
| Climb to the root at each change | It needs every ancestor's lock, and the volume's totals would still have to move with a renamed directory |
| A label, and `EXDEV` for renames between trees, as XFS has | While a full tree is being labelled, a rename *within* it would fail, and a rename could dodge the pass |
| **A label, and a mark on each directory whose children may lag** | Chosen. Setting a quota, removing one and moving a directory are one mechanism. The marks are in the totals, so a dead node's work is adopted |

It costs this: a directory of any size can be moved into a tree that isn't full yet, and one that is moved out counts there until it has been relabelled.

At first a file with names in two trees stayed in the tree where it was made. An independent check then filled a tight tree by links from a roomy one. Now such a file goes into the innermost, which charges
all the trees around that, and a link between trees that lie side by side gives `EXDEV`. Where a directory's move brings that about, the tightest is charged. The file is flagged. While any such file counts outside a tree, that tree's `du` scans, since it must equal `find`.

## Refusing

Leases of allowance would make limits exact across nodes, but would need recalls, and would strand more than a fifth of a small quota among 240 nodes. So the news carries the quotas that have changed, and nodes judge for themselves.

- **The news alone would refuse wrongly.** One node deletes 90 of 100 files and hasn't committed; another is refused at 10% of the limit. So all nodes commit before a first refusal, at most every 2 s.
- **The write that crosses a limit is allowed,** up to 1 MiB. Otherwise a refused writer would leave a gap, in which smaller writes on other nodes go on.
- **Sizes count, and not sectors.** Then no fault and no write-back can add anything, and a mapping needs no accounting. A sparse file is charged in full.
- **Near a limit a ring gets no lease.** Credit for each quota would have been faster for the last 1,024 files, and far more code.
- **A first version counted open deleted files always.** Deleted files are kept while a dead node may come back, so a crash would have kept a quota full. They now don't count during such an absence.

## Older volumes

Commits carry sums from the moment that the feature is on, so the totals are off by a constant. The leader scans one commit's inodes and journals the difference.
A commit that slips in without sums, or damage that is given up, voids that count, and it starts again. A new leader starts again too.
A cursor would let it resume, but every node would have to split its sums at that cursor. **The scan is one thread, and keeps freed space from reuse; it has not been tried beyond a million files.**

## Measured

`bench/quotas.py`, with a million files that the previous release had made, a `dev` build, and the whole cluster on three cores of a crowded machine. One run; a second gave 666,000 against 4,700 for the scan.

| | Aim | Seen |
|---|---|---|
| `du` of the volume; of a tree | 100 ms | 10 and 12 ms, worst 19 |
| `du` by a scan, cold | 50 times GNU `du` | 609,000 inodes a second against 6,400: 95 times |
| From `shoal upgrade` to exact totals | | 6.1 s, which includes the command's wait for standbys |
| A quota on all of it | | 56,000 inodes a second |

Relabelling 16 directories at once gave 57,000, and so nothing here, where they hold hundreds of files and the processors are the limit. It is kept for small directories on a slow network, which is unmeasured.

**The main job** by library, in a profile of two nodes on the same build: `File::store`, which has the counting, takes 0.05% of the processor time.
With a quota on the user and one on the root, `check_quotas`, `add_own` and `Footprint::change` take 0.19%. That misses whatever was inlined elsewhere. The two builds have not been timed against each other.

## Planted bugs

| Left out | Noticed by |
|---|---|
| Labelling at a rename | The checker, in 24 of the simulation's 100 seeds with quotas |
| The commits before a first refusal; adopting a dead node's marks; the commit when a quota is used up | The simulation's scenarios |
| Subtracting what commits had added, in the upgrade | `hostile/totals` |
| Ending rings' leases | The test under `shoal run` |
| Labelling when one of two names goes | **None of those seeds.** A step in a test of real mounts was added for it |
