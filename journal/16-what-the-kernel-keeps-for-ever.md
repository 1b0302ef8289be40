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

## What is left

A warden that is paused with its node, as in a suspended machine, is no help: nothing runs before the programs do. And while a node is
paused nobody can refresh an owner, so its kernel may refuse where it should wait.
