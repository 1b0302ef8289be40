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

**What remains,** by reading alone: a thread that had passed that count before the node took the ring can still lock the first page for a moment, and might be starved just then. It has no trial.
A ring of several files, each smaller than a huge page, would rule that out.

The fix also [made the node pay for every ring](bug-S19-rings-at-the-nodes-expense.md).
