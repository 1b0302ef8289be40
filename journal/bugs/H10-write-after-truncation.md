# H10: after a large truncation, another node's write hung for minutes

**How it showed.** One node truncated 15 GB, and another appended a line.

**Cause.** A write first finishes the truncation, and the first node's reaper was doing the same. The lock passed to and fro for each step of 16 spans, with a commit each time.

**Fix.** Whoever has had to wait for the lock, and finds that somebody else has freed sectors meanwhile, stands back for a heartbeat or two (`Trimmer` in `node/orphans.rs`). A reaper always does. A writer does so one time in eight, so that of two writers one soon goes on alone.
Mere readers free nothing, so they don't slow the reaper.

**Test.** The trial `append-after-truncation`.

**Cost.** The write still waits for the freeing, about 3 s for 15 GB on a busy machine, as it does on the same node.

An independent check appended from two nodes at once after a truncation of 6,000 scattered blocks. Both lines were there within half a second.
