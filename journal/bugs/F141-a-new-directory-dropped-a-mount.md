# F141: a mount vanished if the old name of a directory above it was used again (partly open)

**Found by** an independent test of the mount.

**How it showed.** A node was paused while another did `mv live old; mkdir live`. A program had been polling a path through `live`. The tmpfs beneath was gone, and what it had covered could be read.

**Cause.** [F112's fix](F112-mount-beneath-a-renamed-directory.md) held back only the answer that the name had gone. The kernel also drops a directory, with its mounts, if the name leads to another file.

**Fix.** Both answers go through `refuse_old_name`. The node's own threads are exempt from the second, since they come to put the new directory there.

A lookup is judged by the directory that the kernel had when it began, since the answer is applied to that one wherever it has gone.

**What is left.** It was lost every time, and now is in about one pause of 40. By reading, the kernel can ask about the old name just before it follows, and the node read that just after. A paused node has missed the cordon that prevents this.

**A wrong guess.** Five passes in a row were taken for a fix.

**Tests.** `mount-vanishes-on-a-paused-node` failed in its first round without the fix. It is now a race.

**Cost.** A lookup that finds a directory replaced reads the table of mounts. If one is beneath, it waits up to a second, and can get `EINTR`, as in F112.
