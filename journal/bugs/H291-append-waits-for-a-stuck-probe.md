# H291: after the fix of H211, appends stalled for half a second beside a mapping (open beside `O_APPEND`)

**How it showed.** An independent check of that fix found it, on nodes that lack `CAP_SYS_PTRACE`. On one node a program loaded from a mapped file, and another overwrote a byte of it. About 12 of a second node's appends in 10 s stalled for 0.5 s. Nothing failed.

**Cause.** The appender keeps the file's lock until a probe has had the inode's lock on the first node ([H211](H211-sqlite-at-a-former-end.md)). The overwrite held that, asleep at a page, and had sent no request yet. That page's read was waiting for the appender.

**Fix.** The wait ends once the probe has been found asleep five times in a row while a read of the file's pages is waiting (`fuse/former_ends.rs`). The probe itself goes on. One that only lacks a processor is waited for as before.

**What is left.** The wait isn't cut short while the file is open with `O_APPEND` on that node, where the stall is older than H211's fix: 19 appends of 25 stalled before it. A late probe could there make a write with `RWF_NOAPPEND` append ([W20](W20-unseen-noappend.md)), which is worse.

**Test.** The trial `append-beside-a-hidden-mapper`, seen to fail. `append-beside-a-hidden-mapper-that-appends` is expected to fail.

**Cost.** By reading, a hidden write at the former end can get `EAGAIN` until such a probe has ended, as in H211. That takes a file that is mapped on that node.
