# H31: `tar --xattrs` extracted no tagged file from outside the mount's PID namespace

**How it showed.** In the profile `unseen` of [the check of the promises](../../tests/promises/RESULTS.md), every `mknod` of a regular file gave `EPERM`. GNU `tar --xattrs` makes each file that has attributes so.
That breaks promises 52 and 70 wherever the node runs in a container and the programs don't. `7da9bc1` does the same, and [posix.md](../../docs/internals/coherence.md#the-end-of-a-growing-file) admitted the error, but not what follows from it.

**Cause.** It was refused on purpose (`fuse/mounted/setting.rs`). The answer carries a size, which the kernel takes in when its caller next runs, and [the node can't tell when that is](../decisions/107-an-answer-that-comes-late.md#knowing-that-an-unseen-caller-has-run).

A mark in the answer would tell, but `mknod` leaves its caller no descriptor. The kernel could let the inode go, and the mark with it, and the node would wait for ever.

**Fix.** The mount opens the new file by its number before it answers, and keeps it until it has seen the mark (`fuse/marks.rs`). A mount that can't still refuses, as it does that caller's `creat`.

**Tests.** The trial `unseen-caller-makes-a-file`, and `files_that_mknod_has_made_are_used_and_forgotten`. `callers_that_the_mount_cannot_see_change_files_as_usual` demanded the refusal, and now demands the file.

**Cost.** A few threads for each such call. The mount is busy until the mark has been seen, just after the call returns.

The fix [crashed an idle node](S26-mknod-crashed-the-node.md) at first.
