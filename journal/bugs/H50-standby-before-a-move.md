# H50: after the stores moved, a server that had started first never took over

**How it showed.** An independent tester of the operator's tools found it. One server named the added disk and led. The other had been started earlier, and dialled that disk's former address for ever.

**Cause.** A server that is starting read the signpost once, and then waited for the disk.

**Fix.** It reads the signposts anew every five seconds, until it has reached every disk. That limit caused [H57](H57-far-from-added-disks.md), and now grows.

**Test.** The trial `standby-before-a-move`.

**Cost.** A warning with each attempt while an added disk is away.
