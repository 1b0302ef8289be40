# W321: a lock from `SEEK_END` covered the wrong bytes (open for a caller that the node can't see)

**How it showed.** An independent tester of the clients found it. Two programs on different nodes had a log open with `O_WRONLY | O_APPEND`, and both were given a lock on its next 100 bytes. During an outage such a lock began at 2⁶², through any descriptor.

**Cause.** The kernel works the range out from the size that it has, and doesn't ask first. A node that only appends to a file isn't told of new sizes. One without a lease gives its kernel a size of 2⁶².

**Fix.** The kernel keeps no record of these locks, so the node can choose the range. If the handle only appends, or the range begins at 2⁶¹ or beyond, it reads the caller's `struct flock`. If that counts from the end, it uses the true size (`fuse/mounted/lock_ranges.rs`). Unlocking and `F_GETLK` do the same.

**Cost.** Each `fcntl` lock call on a descriptor that only appends takes a look at `/proc` and at the caller's memory.

**What is left.** The request doesn't say that it counted from the end, so the range of an [unseen](../docs/posix.md#the-end-of-a-growing-file) call stays as the kernel gave it. Shifting every range near 2⁶² would move the locks of programs that mean those offsets.
By reading, the kernel also refuses a range with `EINVAL` if it reaches back further than the stale size, and sends no request.

**Tests.** The trials `lock-from-the-end` and `lock-from-the-end-in-an-outage` fail without the fix. `unseen-lock-from-the-end-in-an-outage` is expected to fail.
