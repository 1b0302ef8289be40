# H412: under a limit on file sizes, an append during an outage gets `SIGXFSZ` (open for a limit that the node doesn't see at the `open`)

**How it showed.** An independent tester of the clients found it. A program had a limit of 1 GiB, and a small file open with `O_RDWR`. While the server was paused, its `pwritev2` with `RWF_APPEND` killed it.
So did its first `write` after `fcntl` had set `O_APPEND`. That lasts until just after the outage. On a user's mount it went on until some call asked for the size, before the fix of [W411](W411-unread-after-an-outage.md).

**Cause.** While there is no lease, the warden gives open files a size of 2⁶². It holds appends back only for files that are known to be open with `O_APPEND` (`fuse/appenders.rs`).
The kernel holds the limit against that size before it sends a request.

**Fix.** Any handle for writing whose opener has such a limit counts as one that appends (`fuse/mounted/opens.rs`).

**Cost.** One system call at each `open` for writing. In an outage the warden has a sleeping thread for each such file that is open for reading too.

**Tests.** `append-under-a-limit-in-an-outage`. `append-under-a-later-limit-in-an-outage` is expected to fail.
