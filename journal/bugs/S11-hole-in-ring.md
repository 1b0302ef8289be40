# S11: a user got the node fenced by punching holes in its ring

**How it showed.** `hole-in-ring`: a user with no right to any file punched its ring's memory from a thread of the lowest priority. The node stood still past its lease, and others' unsynced changes were lost.

**The cause.** The node reads rings under its mutex. A fault in a hole waits until the punching is over, and that thread was being starved.

**The fix.** The node never faults there (`fuse/rings/memory.rs`). `F_SEAL_FUTURE_WRITE` forbids holes, by `fallocate` and by `madvise`, but also new mappings that can be written.
So the program maps the file first and says so. The ring's own thread then seals it, brings in every page and locks them in memory, and only then gives it to the node.
Copying a ring outside the mutex wouldn't do: shutting its gate is itself a write to that memory.

**The test.** The trial.

**Cost.** Each ring now takes its whole 4.4 MiB from the start, and a program waits for that once. A node that may not lock so much memory can have a ring swapped out, like the rest of it.

**Huge pages.** An independent check ran three kinds of `madvise` on a sealed ring. `MADV_REMOVE` is refused, but `MADV_COLLAPSE` works, even where huge pages for shared memory are set to `never`.
The kernel locks the pages and takes them out of the node's mapping, so a thread that is starved there still stopped the node. In two runs it stood still for 6 s, and in one it was fenced.
The trial is `huge-pages-in-ring`. Now the node keeps one page of each 2 MiB in a pipe. The kernel counts a page's references before it locks any, and gives up. That takes a descriptor for each ring.

**A collapse that began first.** A thread that had passed that count before the node took the ring could still unmap pages, and be starved just then. The count is also read without a lock, so it can be fooled.
Files smaller than a huge page are no help: a sealed one of 1 MiB was collapsed, and grew to 2.

So the first page of each 2 MiB is now a *guard*, in which nothing is kept, and the node pins the guards before the program has the file. A collapse goes through the pages in order, and counts each one's references again once it has locked and unmapped it.
So it ends at the guard, whenever it began. Before the seal a program could punch a guard out. That takes the page out of the node's mapping too, so the node looks in its `pagemap` after sealing, and refuses such a ring.

The node pays for the guards, 12 KiB. It frees those of a ring that it refuses. A program that prevents that by a seal of its own costs its user one of the 64 rings, until the mount ends.
The trial is `collapse-before-the-node`, seen to fail. It shows that the node took a ring in which a collapse could begin, and doesn't starve one at the right moment.

**A move that began first.** A user can have the pages that it alone maps moved. The kernel sets them all aside, and later takes each out of every mapping that it has by then, the node's included.
That was thought to take several NUMA nodes. An independent check did it on one, by `mbind` with no node named: the trial `move-before-the-node`, seen to fail. Like the last, it shows pages going from a ring in use, and starves nobody.

Mapping every page first would bring S19 back. So once the node has mapped them, it moves them itself. That fails for a page that is set aside, and the ring is refused. After that no page is the program's alone.
The cost: a copy of 4.4 MiB for each ring, and the node needs `CAP_SYS_NICE`. Without that it gives rings only to root and its own user, who could stop it anyway, and others' programs use the mount.

The fix also [made the node pay for every ring](S19-rings-at-the-nodes-expense.md).

An independent check only read the guards, and ran their trials again. It found that the new layout had moved the first calls out of the reach of the test that scribbles on a ring, and widened that.
