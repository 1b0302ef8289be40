# What the kernel keeps for ever

## The problem

The kernel caches names and attributes for as long as we say, and we never say longer than the lease. Three things have no timeout.

- **A file's owner.** `chmod`, `chown`, `utimes`, `setfacl` and the sticky bit are judged by the owner last seen, and revoking the
  attributes doesn't erase it. Random operations against a local directory found a new owner refused with `EPERM`.
- **Mapped pages** and **an open file's ACL.** The node drops them when it loses its lease, unless it is paused or dead. An
  independent check read both stale.

We first listed all three as limits. They are wrong answers, so that was not good enough.

## The owner

| Option | Why not |
|---|---|
| Check permissions in the node | The kernel then opens FIFOs and devices for anybody, walks cached paths unchecked, and still judges `setfacl` itself |
| Take the file's names out of other kernels | What we had. It misses open descriptors, working directories and the root |
| A lock, held while a kernel has the file | Its holder must look *after* the change and before the `chown` returns, and would hold nothing in between |
| **Tell every node, and wait until its kernel has looked** | A round trip to all nodes for each `chown` |

We chose the last. A node makes its kernel look by opening the file by handle, from a thread of its own. The cost is spared for a
file whose lock has never left its maker, which is the case of `tar`, `cp -a` and `rsync`. It also made the second option's code needless.

## Pages and ACLs

Only something outside the node can act while the node doesn't. Each mount already had a sleeping shell beside it, to abort the
connection of a node that was killed while stuck in the kernel. That is now a process of our own, the *warden*. It holds the connection too, and
is told which files have pages or ACLs and when the lease ends. A mount that only reads and writes tells it nothing.

Dropping a page waits if that page is being read or is dirty, and so for the paused node. We thought of aborting the mount then, but any
program in the middle of a `sendfile` would turn a pause into a death. Instead the stuck drop is left on its thread, where it keeps
the page locked, and the range is tried again in eighths until only such pages remain.

## Wrong guesses

The test that kills a node under a mapping failed 3 times in 48 on a crowded machine. We blamed the 10 ms after which a drop counted as
stuck, and made the warden ask the kernel whether the thread sleeps. That is better, and the test then failed 7 times in 80. The cause was
that one thread listened for the node's death and another for its orders, so a warden that was slow to start could hear of the death
first, with nothing to drop. Now one loop reads all orders before it looks for a death.

## A deadline instead of a guess

Going round takes a thread for each page that waits, so it can't always be finished. Four patches in a row tried to say when to give up and end the mount, each by
guessing from the node's silence whether it would drop the pages itself. Each left a window ([21](021-bugs-found.md)). The last was 0.85 s, for a node paused just before its lease ended. And the guess was wrong
at its root: a node that runs may be just as stuck. With 4,000 dirty pages and no leader, clean ones among them were stale for the rest of the partition, 6.8 s.

The argument now has three steps, and none asks whether the node runs.

1. In a lease's last quarter the node gives the kernel no pages. So one sweep, begun then, is enough. There used to be two, since the node could bring pages back until the end.
2. The sweep first starts one drop for the whole of each file. Those wait only for the node, so aborting the connection finishes them.
3. If it hasn't gone round all that waits by a sixteenth of a lease after the end, the warden aborts. That is half of the leader's margin.

What is left is to let a node that runs keep its mount, and a mistake there costs a mount, not an answer. For faults:

| Option | |
|---|---|
| The node drops the pages itself, and tells the warden when it has | Two processes dropping the same pages, and a node that must start again at each new fault. Not built |
| **The node names the pages that it was asked for and won't fill** | The sweep passes over them. It also serves a node that is paused afterwards: 2,000 faults and a pause in the last second now keep the mount |

For dirty pages, which the kernel writes back one at a time as it drops them:

| Option | |
|---|---|
| A thread for each, as for a paused node | Ends the mount at a few thousand pages |
| Have the kernel write them in bulk, and pass over them | It takes a descriptor on the mount. Opening one needs the lease, and keeping one would block `umount`. Not built |
| Answer every write-back that can't have its lock at once | `munmap` would return before other nodes could see the stores, with no fault at all. Not built |
| **Hold them in memory, but only when pages must go** | 20,000 dirty pages kept the mount and every store, and 30,000 ended it, in two runs each on a very busy machine |

Pages must go when the lease closes. They must also when we have given up a file's lock and the drop has waited a second for a write-back, which a paused store can hold up with the lease
still good. Every later call waits for all that is held, not only calls on that file. That is one line, and it keeps a program's unlock, or the file that says it has finished, behind its stores.

Two allowances keep a mount that haste would not help. A sweep may always take 192 steps, some hundredths of a second, so a starved warden spares a node with a few faults.
And a warden that wakes after its deadline, as on a machine that was suspended, gets the usual time from then.

We nearly added a hole of our own. A fault that waited for held write-backs was unknown to the node's revocations, which would have stuck at its page.

## What is left

A warden that is paused with its node, as in a suspended machine, is no help: nothing runs before the programs do. And while a node is
paused nobody can refresh an owner, so its kernel may refuse where it should wait.

No abort makes the kernel drop faster, and step 2 takes a thread for each file that waits. The warden has 1.3 s before the leader may act. On a very busy machine, one run each:

| On a paused node | Seconds from the pause until all had gone | Until another node's write returned | Mount |
|---|---|---|---|
| 2 GB of clean pages | 3.2 | 3.8 | kept |
| 1,000 files with a dirty page each | 2.8 | 4.0 | kept |
| 3,000 | 3.6 | 3.8 | ended |
| 10,000 | **5.0** | 4.1 | ended |

The limits in [posix.md](../../docs/differences.md#mappings) are estimated from these. During a truncation the kernel sends no write-backs, so we can't hold them. If the lease is lost
the warden goes round or aborts; if not, clean pages behind dirty ones lag until the truncation returns. A node that is paused between its last look at the clock and its answer fills
a page that a drop is already waiting for, and a reader can come between the two.
