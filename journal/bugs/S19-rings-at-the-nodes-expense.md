# S19: a user kept any amount of memory that the node had paid for

**How it showed.** An independent check of [S11's fix](S11-hole-in-ring.md) asked for 100 rings from one process, and kept their files. In 1.3 s it had 439 MiB, of which it had touched no page.

**The cause.** Since that fix the node brought in a ring's pages, and the kernel counts a page against the control group of whoever does that. Each new ring ends the process's last, so the limit on rings was never met.
But the pages stay for as long as the file does. So a user could pass its own limit on memory, and use up the node's. The count of pages was measured; no limit was set.

**The fix.** The library brings in the pages before it says that it has mapped them. After sealing the file, the node takes it only if it is whole (`fuse/rings/memory.rs`).

**The test.** `rings-at-the-nodes-expense`, seen to fail without the fix. It also checks that a ring which the node has taken can't be punched, since the node now takes none from `hole-in-ring`.
`list_by_ring.py` now touches its ring, or it would get none.

**Cost.** None beyond S11's: the same work is done by the program. The ring's version stays 3, which no release has had.
