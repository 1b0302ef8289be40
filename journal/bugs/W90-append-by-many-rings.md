# W90: after a fix of W20, a program with many large rings got `EAGAIN` for appends

**How it showed.** An independent tester of that fix found it. With ten `io_uring` rings of 32,768 entries, every append that followed another node's was refused.

**Cause.** The fix of [W20](W20-unseen-noappend.md) bounded the node's memory by giving up on more than 16 MiB of entries.

**Fix.** Rings are read a mebibyte at a time, and no entry is kept. The bound is 256 MiB again (`fuse/submissions.rs`).

**Test.** The trial `append-by-many-rings`. It failed 3 times of 3 without the fix.

**Cost.** None is known.
