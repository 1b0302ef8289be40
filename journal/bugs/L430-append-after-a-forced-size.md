# L430: an append landed behind zeros, after its own node had made the file shorter

**How it showed.** An independent tester of [W312](W312-stat-beside-own-truncation.md)'s fix found it, on one node with no fault. A program made a file longer, emptied it and appended, through a descriptor that only wrote, while another called `stat`.
About one [unseen](../../docs/internals/coherence.md#the-end-of-a-growing-file) `RWF_APPEND` in 3,000 landed at the former end. A write with `O_APPEND` landed right, but left its position there. Neither happened without the `stat`, or with the file open for reading.

**Cause.** The size that a `stat` forces on the kernel could land after a later truncation. W312's fix brought that about. A truncation waited for such sizes only if the file was open for reading (`keep_size` in `fuse/mounted/ends.rs`).
And `write_in_place` trusts the kernel's size if no other node has had the file.

**Fix.** No truncation is answered while a larger size is being forced, whether or not the file has a reader (`outwait_larger_sizes`).

**Cost.** A truncation can wait for one notice to the kernel. That wasn't measured.

**Test.** The trial `append-after-a-forced-size`. Without the fix it failed in 5 runs of 6, and with it in none of 6.

**An independent tester** emptied files by `O_TRUNC`, by re-creating them and from another node, beside `stat`, seeks, mappings and readers that came and went, on root's and users' mounts, and on root's with pauses. No append was misplaced, nothing hung, and this trial and W312's each passed 30 runs of 30.
A truncation beside a `stat` now and then took half a second or more if the node couldn't trace its caller, as it did before this fix.

By reading, a creating `open` with `O_TRUNC` that finds a file which another node has just put there truncates without that wait (`open_existing`). Nobody has shown that it matters.
