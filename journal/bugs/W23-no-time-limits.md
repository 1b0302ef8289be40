# W23: the last cases were our own time limits

[The first entry](W23-silent-node-keeps-pages.md) left five trials failing, and three cases known from reading. In all but two, we knew that a kernel might still be stale, and went on because a timer had run out.
Each timer was there to end a hang. So each needed another way to end that hang.

| Case | The timer | Now |
|---|---|---|
| A stopped warden | `absence_timeout` | The leader waits while that machine acknowledges. `shoal status` names the node, and `shoal evict` ends the wait. Wardens likewise wait for setters without a limit |
| An unseen setter, after `umount -l` | 10 s | The node mounts its own file system once more, and looks for the mark there |
| An unseen setter, as its node leaves | 2 s, then 10 s | The node keeps its lease until it has seen the mark |
| An unseen `lseek` | 250 ms, or a minute | The file's lock stays until the inode's lock has been seen |
| An evicted writer | None: the eviction skipped the wait for its sizes | It waits as any fence does. An evicted follower holds up no notice |
| A dead mount before Linux 6.9 | None: no wait, since the node's requests couldn't be sent again | The warden fails the last two million by their numbers. We have no such kernel, so that is untested |
| An `lseek` asleep at a page | | By reading it had gone already. It sleeps only if its answer changes the kernel's size. A program's answer now has the size that the kernel surely has, or is made to be disregarded (`mounted/clearings.rs`) |

**The price.** A node that is stopped with its warden now holds up whoever needs its locks until an operator acts. After a failover that is everybody. So can a user who listens at the port of a killed warden.
The rule is that a pause may cost time but no answer, so we chose this. To fence the node and keep only its regular files' locks would hold up fewer, but a new leader doesn't know those locks.

## A way into a mount that has none

| Option | |
|---|---|
| Hold the mount until the mark is seen | Tried before: `umount` gave `EBUSY` 12 times in 12 |
| `NOTIFY_INVAL_ENTRY` with the file as the parent, which takes its lock | As we recall, newer kernels check the type first. Not tried |
| `NOTIFY_RETRIEVE` | Shows a size only through a cached page, and can't tell a setter that has run from one that will |
| **Mount it again** (`fuse/side_door.rs`) | The kernel gives the same superblock for the same loop device, or for a connection that is in use |

An independent check pointed out that such a copy lets another's `umount` return without saving. So it is the last resort, and all is committed before it and during it.

## An unseen `lseek`

The deadlock had three sides: the writer waited for our notice, that for the inode's lock, and its holder for the writer. We had tried to break the second.

| Option | |
|---|---|
| Fail the requests that wait | A `stat` can't be told from a holder's check of permissions, so plain use would get errors |
| Mark the answer, as for setters | The kernel may disregard this answer, and then no mark ever shows |
| Raise that node's size last | Two nodes may both be in doubt |
| **Don't let the writer begin** | The file's lock is still here when the `lseek` is answered. Every read can use it, and every change shows by its request that the seeker has gone |

Each such `lseek` now costs two threads and two more requests. Callers that the node can see pay nothing, and no request is timed any more.

## What is the platform's

K7 has the two trials that are left. A load from a mapped page runs no kernel code, and only a holder of the connection can drop the page.

- **All three processes are killed.** The end of a connection fails its requests, and drops no page. However many guards we add, one signal to their cgroup kills them all.
- **Node and warden are stopped, and the machine is cut off.** The leader gets the same packets as from a machine without power: none. Any rule that ever passes on the one's locks passes on the other's. An eviction is an operator's word to the same effect.

We mapped a file on a minimal daemon, stopped or killed that, and overwrote the file beneath it. Five seconds later the mapping had the old bytes, both times. An independent check found no remedy.

**Tests.** `suspended-for-too-long`, `unseen-setter-on-a-detached-mount`, `unseen-seeker-beside-a-waiting-call` and `notice-outlasts-an-eviction`. `unseen-seekers-that-cross` has the deadlock.
