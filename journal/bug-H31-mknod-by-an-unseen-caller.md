# H31: `tar --xattrs` extracts no tagged file from outside the mount's PID namespace

**Open.**

**How it showed.** In the profile `unseen` of [the check of the promises](../tests/promises/RESULTS.md), every `mknod` of a regular file gave `EPERM`. GNU `tar --xattrs` makes each file that has attributes so.
That breaks promises 52 and 70 wherever the node runs in a container and the programs don't. `7da9bc1` does the same, and [posix.md](../docs/posix.md#the-end-of-a-growing-file) admitted the error, but not what follows from it.

**Cause.** It is refused on purpose (`fuse/mounted/setting.rs`). The answer carries a size, which the kernel takes in when its caller next runs, and [the node can't tell when that is](107-an-answer-that-comes-late.md#knowing-that-an-unseen-caller-has-run).

**Test.** The trial `unseen-caller-makes-a-file`, which is expected to fail.
