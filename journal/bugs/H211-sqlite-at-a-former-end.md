# H211: SQLite gave "disk I/O error" on nodes that can't trace their callers (partly open)

**How it showed.** An independent tester of the clients found it. Two connections on two nodes inserted rows by turns, and the nodes lacked `CAP_SYS_PTRACE`, as by default in Docker. 34 inserts of 200 failed. The database stayed sound.

**Cause.** One node added a page, and the other then overwrote it. That write was at a former end of the file, so it could have been an `RWF_APPEND` from a kernel that was behind. It was refused with `EAGAIN`, and SQLite doesn't try again.

**Fix.** Former ends were already struck off for hidden appenders ([W20](W20-unseen-noappend.md)). Now they are for any handle that a hidden thread opens for writing (`fuse/former_ends.rs`).

**What is left.** An insert still failed in 2 runs of 23, both beside trials that take processors away. The cause wasn't traced. By reading, a probe is waited for for half a second at most, and not at all behind a call that has the inode's lock.

**Test.** `posix::ends::a_mount_that_root_did_not_make_gives_no_false_end` expected that refusal. It now demands that such writes get through, and one refusal at an end that was cut off.
The trial `untraced-sqlite-by-turns` always failed before. It is listed as a race, for what is left.
An independent check of the fix found [H291](H291-append-waits-for-a-stuck-probe.md).

**Cost.** While such a handle is open, each notice that another node has made the file longer takes a thread and the inode's lock. A node that may not trace everybody reads `/proc` at each `open` for writing.
