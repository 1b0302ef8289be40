# An answer that comes late

## The problem

The kernel takes in the size in an answer to `SETATTR` whenever its caller next runs, over whatever it has heard since. [98](098-no-false-end.md#a-look-that-doesnt-stay) made appends wait for that caller, and left two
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
So did its `mknod` of a regular file, [until the mount kept that inode itself](../bugs/H31-mknod-by-an-unseen-caller.md): if the kernel let it go before we had looked, nothing would ever tell us.

## The end of a lease

An answer that has been sent can't be taken back, not even by ending the connection. Raising the size again afterwards leaves a gap, in which the caller itself can read. So the caller must run *first*.
The list of open files now has each one's last setter. The warden sees to it that its request [has been answered](#an-answer-that-hasnt-been-sent), if the node was about to. Then it lends it real-time priority 98, until it sleeps or has run for a millisecond.
What starves it even so would starve the warden, which is a [limit of the platform](../../docs/differences.md#limits-of-the-platform) already.

A priority-inheriting futex would have spared us restoring the caller's own priority. But the lender must run to end the loan, and on one processor a busy borrower of equal priority would never let it.

## An answer that hasn't been sent

At first the warden answered the listed request with `EIO`. An independent check then saw a `truncate` fail on a node that had lost its lease and lived on. A fault should cost only time, and the change had perhaps been made.
A setter was listed even if the node then found the lease too far gone and waited, so the window wasn't the microseconds that we had thought.

| Option | |
|---|---|
| Fail only an answer that is about to be written | A node that is paused at that moment still gives the error |
| The warden answers with a size of 2⁶² | A truncation would cut the cache there, as above. The answer needs the other attributes anyway |
| **The warden sends the node's own answer, with no timeouts** | That is the same as if the node had sent it, a case that is handled already |

The node puts a copy in a pipe, looks at its lease again, sends the answer, and empties the pipe (`fuse/outbox.rs`). If the lease is too far gone it takes the copy back, waits, and reads the attributes anew. A pipe gives the copy to only one
reader, so the node knows which happened. If the warden has it, the node goes on as usual, and the kernel refuses whichever comes second. That costs two system calls for each such answer about a file that is open for reading.

A copy that is older than the warden's last lapse does get the size of 2⁶². For that, a thread must stall through two leases within those few lines. It has no test, and nor has the taking back.
Three tests stop the node as it answers `ftruncate`, `link` and a creating `open`. All gave `EIO` before.

## The main job

Each `CREATE` and `WRITE` now looks in one more table. On a crowded machine a node used 25 to 40 µs of processor for each small tagged file before, and 27 to 39 after, in three runs each, alternately. That rules out only a large cost.

## What is left

The warden can't lend to a thread that it can't name, or without the right to set priorities. If such a thread starves while its node fails, the old end comes back. Only the size of 2⁶² could prevent that, at the price above, paid with no fault at all.
Since a daemon *could*, it is listed as ours and not as the platform's. The change to Linux that would end it is for these answers to be disregarded when they are out of date, as others are.

Also by reading: we take a caller that sleeps to be done. That is exact for `SETATTR`. After `LINK` or `CREATE` the kernel can sleep first, for memory or for an inode that another thread is setting up.
