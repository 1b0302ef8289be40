# An answer that comes late

## The problem

The kernel takes in the size in an answer to `SETATTR` whenever its caller next runs, over whatever it has heard since. [98](98-no-false-end.md#a-look-that-doesnt-stay) made appends wait for that caller, and left two
cases: one that isn't in our `/proc`, and a node that dies or loses its lease. Reading `fs/fuse` again showed more. Answers to `LINK`, `CREATE` and `MKNOD` are taken in the same way, and a node can be paused just before it sends one.

`setters.py` holds a caller off its processor with a real-time thread, or stops the node as it enters `writev`. Six of its tests gave a false end before this change. `MKNOD`, and an append on the caller's own node, have no test.

**The rule: such an answer is in, or can never be, before anything that it could undo.** That is a look, an append on the same node, another such answer, or the warden's size.

## Why not a size that can't be too small

Answering with 2⁶² would need no waiting at all, and it is the only way that depends on no scheduler. We didn't build it. The kernel uses that size before it asks us anything more:

| Next | What it would do |
|---|---|
| A write with `O_APPEND` | Leaves its position at 2⁶², or gets `SIGXFSZ` under any limit on file size. We could only fail it, and C's `stdio` doesn't try again |
| The truncation itself | Cuts the cache at 2⁶², so dirty pages past the new end are written back, and private ones stay |
| `sendfile` of a cached last page | Gives its zeros as data, until the caller has gone on to drop it |

No errno makes the kernel repeat a call on a descriptor. A thread of ours could queue for the inode's lock to set the size right, but an appender may be ahead of it.

## Knowing that an unseen caller has run

| Option | |
|---|---|
| Take the inode's lock | Its next holder may be a write that waits for the node whose append waits for us. There is no call that only tries it |
| `inotify` | An earlier write or `unlink` reports after it has let go of that lock, and the kernel's own truncation reports nothing |
| **Mark the answer** | It has an unusual `st_blksize`, which is stored with the size and which `statx` gives without asking. That waits for nobody |

Other answers about the file wait until the mark has been seen, so that they can't wipe it out. Three marks take turns. Only root can open a file by number without waiting for a lock, so on other mounts such a caller gets `EPERM`.
So does its `mknod` of a regular file: if the kernel let that inode go before we had looked, nothing would ever tell us.

## The end of a lease

An answer that has been sent can't be taken back, not even by ending the connection. Raising the size again afterwards leaves a gap, in which the caller itself can read. So the caller must run *first*.
The list of open files now has each one's last setter. The warden answers its request with `EIO`, which does nothing unless the node has yet to answer. Then it lends it real-time priority 98, until it sleeps or has run for a millisecond.
What starves it even so would starve the warden, which is a [limit of the platform](../docs/posix.md#limits-of-the-platform) already.

A priority-inheriting futex would have spared us restoring the caller's own priority. But the lender must run to end the loan, and on one processor a busy borrower of equal priority would never let it.

## The main job

Each `CREATE` and `WRITE` now looks in one more table. On a crowded machine a node used 25 to 40 µs of processor for each small tagged file before, and 27 to 39 after, in three runs each, alternately. That rules out only a large cost.

## What is left

The warden can't lend to a thread that it can't name, or without the right to set priorities. If such a thread starves while its node fails, the old end comes back. Only the size of 2⁶² could prevent that, at the price above, paid with no fault at all.
Since a daemon *could*, it is listed as ours and not as the platform's. The change to Linux that would end it is for these answers to be disregarded when they are out of date, as others are.

Also by reading: we take a caller that sleeps to be done. That is exact for `SETATTR`. After `LINK` or `CREATE` the kernel can sleep first, for memory or for an inode that another thread is setting up.
