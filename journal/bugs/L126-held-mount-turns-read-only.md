# L126: `syncfs` lost stores on a bind mount whose original had turned read-only (a rest is open)

**How it showed.** An independent tester of the fix of [L122](L122-hold-of-a-moved-mount.md) mapped a file through a bind mount of a user's mount, where user namespaces were forbidden.
Root made the original read-only, and detached the bind mount. The program stored and called `syncfs`. That returned 0, and all the stores were lost when the node was killed. It was so before that fix too.

**Cause.** The node held only the first writable mount of its table, as a [way to the bell](L09-unheard-syncfs.md#a-spare-way-to-the-bell). A hold doesn't keep a mount writable, and the bell must be opened for writing.

**Fix.** At each `open` with `O_RDWR` the node holds every writable mount of its table that it doesn't hold yet, and the bell is opened through any that serves (`bell/spare.rs`).
A file that is open for writing keeps its own mount from turning read-only. So one stays writable, even if it was made after the first hold.

**Test.** The trial `users-syncfs-beside-a-read-only-original`, which failed before.

**Cost.** On such a mount, each `open` with `O_RDWR` reads the table of mounts. Until no such file is open, the node keeps a descriptor for each mount that it has found, even one that was detached since.
Unused bind mounts are busy for that long, which widens [H123](H123-unused-mount-is-busy.md).

**What is open.** The file's own mount may be none that the node can hold a directory of: a bind mount of the file alone, one beneath another FUSE mount (an independent tester showed that), or by reading one that is covered or in another namespace.
If all the others are read-only, and no process has a writable directory, `syncfs` still doesn't wait. The node logs that. The trial `users-syncfs-of-a-bound-file` is expected to fail.
A user can't open the bell by its number, as root does. Left to try: open the bell at the `open`, while a mount is still writable. That would make root's remount fail with `EBUSY`, and not help if the remount came first.

## An attempt that was taken back

**Built.** With no way to the bell, the node made the mapped file's own attributes dirty instead, through a program's descriptor. For that moment the kernel took the file's size for 2⁶². The commit is "Make a mapped file its own bell where no directory can be written".
The trials `users-syncfs-of-a-bound-file` and `users-syncfs-of-a-file-reopened-with-no-copy` passed. It did nothing for set-ID files, or where no descriptor was open, and missed 4 of about 50 calls beside appends.

**Why it went.** An independent attack found three new faults on such mounts, with no crash needed. A lock from `SEEK_END` landed at 2⁶², so that two processes held the same bytes. An appender with a limit on file sizes died of `SIGXFSZ`. And `execve` of a closed file gave `ETXTBSY`.
The first two come from the false size, without which the attributes can't be made dirty. One of its own trials had also failed for a cause that wasn't found. The old bug needs a rare set-up and a crash, and `msync` avoids it, so we undid the fix.
