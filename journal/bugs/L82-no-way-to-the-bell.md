# L82: `syncfs` after `umount -l` lost stores beside a file lease, or once a first thread had ended

**How it showed.** An independent check of the fix of [L9](L09-unheard-syncfs.md) found it, on root's mount. `syncfs` returned 0, the node was killed, and all 4,096 bytes were lost.

**Cause.** To open the bell, the node opens some file that a process has of the mount. If that had a write lease, the `open` signalled its holder and waited, until the pages were given with no bell.
And it looked only at each process's first thread, which shows no files once it has ended.

**Fix.** Files with leases are tried last (`fuse/bell/winding.rs`). Every search for a way into the mount looks at a thread that is alive (`fuse/entrance.rs`).

**Test.** The trials `detached-syncfs-beside-a-lease` and `detached-syncfs-by-a-last-thread`, which failed before.

**What is left,** as part of L9. If every file in use has a lease, one is broken, and stores can still be lost if its holder doesn't give it up. The trial `detached-syncfs-of-a-leased-file` is expected to fail.
Borrowing the holder's descriptor by `pidfd_getfd` would need no `open`. That wasn't tried.

**Cost.** A read of `/proc/locks` for each file that is tried on a detached mount.
