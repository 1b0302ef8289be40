# F103: two processes held one exclusive lock

**Found by** an independent test of the mount.

**How it showed.** After `F_OFD_SETLK`, `mmap` and `close`, the next `open` on that node got the lock too, and its `close` ended it.

**Cause.** The kernel names an owner by its description's address. A mapping holds only the twin, so the description is freed at `close`, and its address is used again while its locks last.

**Fix.** From that `close` on, the kernel's number stands for a new id: the closed handle, which is never given out twice (`fuse/locks.rs`).

**Test.** The trial `description-lock-kept-by-a-mapping`.

**Cost.** A table entry for each such number, until the kernel forgets the file.
