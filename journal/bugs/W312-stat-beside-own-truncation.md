# W312: `stat` gave an old size beside its own node's `truncate`, after another node had shown the new one

**How it showed.** An independent check of the promises found it, in the profile `suspends` with seed 64, while no fault was in force. An independent tester then repeated it, in 5 runs of 5. It took a `truncate` that made a file longer, on a node that didn't have it open for reading, and a `stat` there before that call had returned. Nothing was lost.
It didn't show on a third node (25,320 looks), when the file shrank (17,284), or when it was open for reading on the truncating node (12,600).

**Cause.** The wrong `stat` had the truncation's `mtime`, so the node's answer was new. The kernel changed it. During a truncation or a `fallocate` it takes in no size, and **`stat` gives the smaller of our answer and the size that the kernel has.**
A small daemon of its own showed that on Linux 7.3. It doesn't happen during a direct write, or to an answer that has only been overtaken.

The kernel was given a new size before it was shown only if the file was open for reading (`node/locks/own_kernel.rs`). And a size counted as sure as soon as a truncation had been answered, though its caller had yet to run.

**Fix.** Before a program is given a size that the kernel doesn't surely have, the node takes a look of its own ([L40](L40-cleared-after-an-append.md)). If that leaves the kernel with a smaller size, the true one is now forced on it first (`show_attr` in `fuse/mounted/clearings.rs`). So it is if there was no look in time, and the size may be smaller.
A truncation that may have raised the size of a file with no reader no longer makes it sure, so the next `stat` takes that look. Nothing changes for the size of a file that is open for reading.

**Test.** The trial `stat-beside-own-truncation`. Without the fix 1 to 14 looks of 100 were wrong. The same with `fallocate` or `copy_file_range` didn't fail without it, in one run each, and wasn't kept.

**Cost.** The first `stat` or lookup after such a truncation takes a look, on another thread. A `stat` during one may take a notice to the kernel too. The trial's loop made 30 to 45% fewer looks, and a `stat` can wait 100 ms a look for a truncating thread that is starved.

**An independent tester** mixed truncations, appends, mappings and `stat` on two nodes, on root's and users' mounts, and on root's with pauses of up to 12 s, and saw no wrong `stat`, lost store or hang.
But on one node the forced size could land after a shrinking truncation and misplace an append, which is L430 (the trial `append-after-a-forced-size`).
