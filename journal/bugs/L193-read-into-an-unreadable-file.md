# L193: a direct read into a mapping was lost silently if the node couldn't open the file

**How it showed.** An independent tester of the fix of [L13](L13-read-into-mapping.md) found it. On a user's mount, direct reads filled a file of mode 0200 while another process mapped it. 10 rounds of 2,597 lost a read, and `fsync` returned 0.

**Cause,** by reading. A read can end after the kernel has copied a dropped page for its write-back, and before the node looks. The node covers that by reading the page anew, through a handle of its own.
If it can't open the file, it writes the older bytes, and reports nothing. A write lease keeps it from opening one too ([H192](H192-own-handle-breaks-a-lease.md)), and the tester then lost 4 rounds of 603.

**Fix.** Without the newer bytes, the node takes the read to be lost, and fails the file's sync, unless it can tell that no read ended so late (`fuse/late_reads.rs`). `/proc` counts the reads that each thread has ended.
A count is early enough if it was seen 100 ms before the write-back, or before the node's own drop began, or if no other thread is in a call that drops the file's pages. So a program that fills one window and maps the next gets no error.

The read itself is still lost then, as in the other cases of L13 that fail a sync. These ways to its bytes were weighed.

- A mode that lets the node in would give other programs that right meanwhile. A handle that is kept would refuse write leases, and a file of mode 0200 may never have been readable.
- The program's own descriptor passes the cache by.
- `FUSE_NOTIFY_RETRIEVE` gives the page with no handle, and would be the whole fix. But `fuser` 0.23 discards the kernel's answer, and has no hook for it.

**What is left,** by reading, as part of L13. The loss is silent if the node can't see the thread that maps the file, or has never seen the thread that reads, or has no lease.

**Test.** The trial `users-direct-read-into-an-unreadable-file`, seen to fail. `users-windows-of-an-unreadable-file` checks that syncs don't fail needlessly.

**Cost.** Some do: [H201](H201-sync-fails-for-an-unreadable-file.md).
