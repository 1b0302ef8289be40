# A listing that reads a view

## The problem

`ls -f` of 200,000 names that 63 nodes were adding to took 12 s. A listing locked all the names after its place. Random names have a lock each, so that recalled from every writer, and forced
each to commit. The next new name took the lock back, and so it went for each batch.

A listing must still show all that any node did before it began, synced or not. POSIX leaves open what it shows of later changes.

## The options

The first three were weighed on paper.

1. **Lock a narrow range for each batch.** Every writer has names in any range of a few hundred, so it is the same recalls.
2. **Read a view, as a search does, and nothing more.** It misses what isn't committed.
3. **A new message: "commit what you have in these keys, and keep the lock".** Writers wouldn't pause. But it is a second kind of recall, with its own cases for a holder that is silent, has
   reconnected or was fenced.
4. **Recall the directory's inode.** Every change to a name also changes the inode or a stamp, in the same transaction. So whoever holds the inode for reading knows that every such change is committed.

We chose 4, which needs nothing new from the leader (`node/fs/listing.rs`). The lister holds the inode for one more round trip, to be told where the runs are, and then reads with no lock.
It takes another view in the same way only if the first one's blocks are reused. A directory that nobody else is changing is still listed under a lock, which serves the lookups that follow.

Among random names each run is thinly spread over the whole directory. So a batch reads the main tree first, and each run only as far as that got.

## A wrong answer on the way

The first version, "List a busy directory from a view…", could show a rename while the renaming node's kernel still had the old name, because that call hadn't yet returned. We had thought of it,
and taken it for one of the things that POSIX leaves open. It isn't: a program on that node could be told of the new name, and then find the old. An existing test,
`a_kernel_never_hides_a_change_that_another_node_has_seen`, failed, and we had run only the simulation. It doesn't model a call that is slow to return.

It took two changes. A node gives up a directory's inode only once its kernel shows its changes to the names. And the view is taken *while* the inode is held, where it had been taken at any time afterwards.

## Measured

63 mounts, paced to about 1,200 files a second in all once there were 200,000 names, on a machine that was very busy. The last run took its view while it held the inode. Writers that go as fast as they can were not tried.

| | Names | Seconds | Recalls | Writers' files a second, before and during |
|---|---|---|---|---|
| `ls -f` | 205,693 | 0.42 | 65 | 1,211 and 1,204 |
| | 204,850 | 0.66 | 65 | 1,147 and 1,172 |
| | 205,831 | 0.43 | 65 | 1,182 and 1,177 |

`ls -l` is in [96](096-names-that-are-known-in-advance.md).

## Planted bugs

The model judges each name of a whole listing: it must have been so at some moment during it. Random seeds make such listings too. These were planted in a copy, and `sim/listings.rs` caught each.

| The bug | Caught by |
|---|---|
| The inode isn't recalled | `a_listing_shows_what_was_never_synced…` |
| The runs are left out | The same |
| The lister doesn't commit its own changes | `a_listing_that_loses_its_lock…` |
| A reused block is taken for the end | `a_slow_listing…` |
| A batch whose names were all removed is taken for the end | `a_listing_goes_on_past…`, which was written when nothing else caught it |

## What it costs

Every writer of the directory pauses for a commit and a round trip, once for each view. Naming the runs takes the leader time in proportion to the directory's unmerged names, outside the locks' mutex.
An open listing keeps one batch in memory: 16,384 names of the main tree, and the unmerged ones among them.
