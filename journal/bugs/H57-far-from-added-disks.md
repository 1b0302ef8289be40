# H57: after the fix of H50, a server far from its added disks never started

**How it showed.** An independent tester of that fix found it, with four added disks and 100 ms each way. The server logged nothing.

**Cause.** One limit of five seconds covered reaching all the disks, and each attempt began from nothing.

**Fix** (`cli/server.rs`). The limit is for each disk, and grows by a second with each attempt.

**Test.** The trial `far-from-added-disks`.

**Cost.** A server that has waited long for a disk takes longer to notice that it has moved.
