# H431: an unseen `ftruncate` gets `EAGAIN` on a lone node, beside a `stat` (open for a shared file)

**How it showed.** An independent tester found it. A program that the node couldn't trace made a file longer and emptied it by turns, while another called `stat`. 2 to 3% of the calls were refused, and none of 26,103 without the `stat`.
On a user's mount the refusal of that size went on for the rest of the run. Nothing was lost.

**Cause.** By reading, the answer to a `stat`, or a size that is being forced, lists the old size in `fuse/kept_sizes.rs` after a truncation has struck it off. The next `ftruncate` to that size could then be the kernel's own, and is refused.

**Fix.** If no other node can have changed the file since it was opened, the kernel had its true size. Its own truncation would then change nothing, so one that does is a program's. Writes already went by that rule (`fuse/mounted/ends.rs`).

**What is left.** A shared file. It would take knowing, for each answer, whether its request began before the last truncation.

**Tests.** The trial `ftruncate-beside-a-stat`. `ftruncate-of-a-shared-file-beside-a-stat` is expected to fail, and is a race.
