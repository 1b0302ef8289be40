# F141: a mount vanished if the old name of a directory above it was used again

**Found by** an independent test of the mount.

**How it showed.** A node was paused while another did `mv live old; mkdir live`. A program had been polling a path through `live`. The tmpfs beneath was gone, and what it had covered could be read.

**Cause.** [F112's fix](F112-mount-beneath-a-renamed-directory.md) held back only the answer that the name had gone. The kernel also drops a directory, with its mounts, if the name leads to another file.

**Fix.** Both answers go through `refuse_old_name`. The node's own threads are exempt from the second, since they come to put the new directory there.

A lookup is judged by the directory that the kernel had when it began, since the answer is applied to that one wherever it has gone.

**What that left.** It was lost every time, and then in about one pause of 40. The kernel can ask about the old name just before it follows, and the node read that just after. A paused node has missed the cordon that prevents this. A mount in another namespace had no protection at all.

**A wrong guess.** Five passes in a row were taken for a fix.

## Keeping paths out after a lapse

| Option | Verdict |
|---|---|
| Hold all paths until the kernel has followed all its directories | Rejected by reading. That takes a lock for each directory that it has, and every failover would pay it |
| Check a directory's children when a path first passes it | The same cost, spread out, and it grows with the number of children |
| **Protect only the directories that lead to a mount** | Built (`fuse/coherence/dentries/late_moves.rs`) |

When the lease comes back, paths wait while the node reads a table of mounts for each namespace. It then puts up a cordon of its own round the parents of those directories, and follows them first. A lookup that was already past the cordon gets `EINTR` if its answer would drop one.
That goes by the name that the directory had at the lapse, and lasts until the kernel's queue has been read, so it doesn't matter whether the lookup is read before or after the move.

**A second wrong guess.** We exempted the node's own threads, as the first fix does. With twelve programs polling, mounts were still lost in 2 runs of 7. A hot directory's name is lent by a lookup of our own, and one that was under way at the pause found the new directory. Only lookups that come to move a directory are exempt now, and 14 runs of 14 passed.

**Tests.** `mount-vanishes-on-a-paused-node`, and `foreign-mount-vanishes-on-a-paused-node`, whose programs poll without a pause, and half of whose mounts are a container's.

**Cost.** A lookup that finds a directory replaced reads the table of mounts. If one is beneath, it waits up to a second, and can get `EINTR`, as in F112. Every lookup takes one more uncontended mutex.
After a lapse, paths wait for one `readlink` for each process and one table for each namespace, and for a second at most. A namespace in which the node can see no process isn't protected, which F112 lists.
