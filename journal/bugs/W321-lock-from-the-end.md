# W321: a lock from `SEEK_END` covered the wrong bytes

**How it showed.** An independent tester of the clients found it. Two programs on different nodes had a log open with `O_WRONLY | O_APPEND`, and both were given a lock on its next 100 bytes. During an outage such a lock began at 2⁶², through any descriptor.

**Cause.** The kernel works the range out from the size that it has, and doesn't ask first. A node that only appends to a file isn't told of new sizes. One without a lease gives its kernel a size of 2⁶².

**Fix.** The kernel keeps no record of these locks, so the node can choose the range. If the handle only appends, or the range begins at 2⁶¹ or beyond, it reads the caller's `struct flock`. If that counts from the end, it uses the true size (`fuse/mounted/lock_ranges.rs`). Unlocking and `F_GETLK` do the same.

**Cost.** Each `fcntl` lock call on a descriptor that only appends takes a look at `/proc` and at the caller's memory.

**Calls that the node can't see.** The request doesn't say that it counted from the end. On a minimal daemon, 10 bytes from 100 and 10 bytes from an end of 100 gave the same request, byte for byte. For the time after an outage we weighed these:

| Option | Why not |
|---|---|
| Move every range near 2⁶² | A program may well choose that round number for a byte that holds no data |
| Refuse all from 2⁶² on | Programs that lock the byte at a 63-bit hash would lose half their locks. Nothing shows when the doubt is over, since the kernel reads the size under no lock |
| Answer `EINTR`, so that the kernel makes the call again | By reading, it does so only if a signal is pending |
| Use a size near 2⁶³, so that far ranges overflow | It would fail long ranges that work today, and the last bytes are a favourite too |

So the size is now 0x40b6d3a500000000, which no program chooses, and an unseen range near it is moved. Its lower half is still 0, which is what `FIONREAD` shows.

Through a descriptor that only appends, a 32-bit program's call is now read like any other. One that can't be read, as when the descriptor has been passed out of the node's PID namespace, gets `ENOLCK` once the node has been without the file's lock. At first we refused only if the kernel's size was found stale, but a `stat` can set that right between the call and our look.
We had called that case the platform's, and an independent check showed that this error breaks no lock on a whole file, which is spared.

**What is left** is K321: an unseen range that begins over 64 GiB beyond the end during an outage, or means an offset that near to the odd size after one, as one hash in 67 million does.
The kernel also refuses a range with `EINVAL` if it reaches back further than the stale size, and sends no request. It does on the minimal daemon too (H621).

**Tests.** These trials failed before: `lock-from-the-end`, `lock-from-the-end-in-an-outage`, `lock-from-the-end-in-32-bits`, `unseen-lock-from-the-end-in-an-outage`, `unseen-lock-ranges-in-an-outage` and `lock-through-a-passed-appender`.
