# H431: an unseen `ftruncate` gets `EAGAIN` on a lone node, beside a `stat` (open)

**How it showed.** An independent tester found it. A program that the node couldn't trace made a file longer and emptied it by turns, while another called `stat`. 2 to 3% of the calls were refused, and none of 26,103 without the `stat`.
On a user's mount the refusal of that size went on for the rest of the run. Nothing was lost.

**Cause.** By reading, the answer to a `stat`, or a size that is being forced, lists the old size in `fuse/kept_sizes.rs` after a truncation has struck it off. The next `ftruncate` to that size could then be the kernel's own, and is refused.

**A fix that was tried.** If no other node can have changed the file, the kernel had its true size, so a truncation to another is a program's. That made the trial pass once, though not with a shared file. It was taken out again until the tests of sizes have run with it. Its code is in `patches/`.

**Test.** The trial `ftruncate-beside-a-stat` is expected to fail, and is a race.
