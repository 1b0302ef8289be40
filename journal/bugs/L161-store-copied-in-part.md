# L161: a partial copy of a store's directory was served, and the true one was then refused for good

**How it showed.** An independent tester of the operator's tools found it. The copy had stopped within a chunk. A leader wrote to it, and files gave `EIO`.

**Cause.** A chunk's count and roll are at its front, and what is beyond its end reads as zeros.

**Fix.** A chunk's header has its length, and a store doesn't start on a shorter file (`store/medium/files.rs`). A flush records the length that the one before made durable, so that a crash can't leave the header ahead.

**Test.** The trial `store-copied-in-part`.

**Cost.** One more sector in each flush while a chunk grows. What only a chunk's last flush added can still be missing, as after a loss of power. A chunk of an earlier build has no length until it is flushed.
