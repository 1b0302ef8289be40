# K5: `umount` of a mount that has a copy returned without saving

**How it showed.** It was among [the kernel's own](../bug-K-the-kernels-own.md). With a bind mount left, `umount` returned, the node was killed, and the last second's files were gone.

**Cause.** Linux syncs only when a file system's last mount goes, and sends no request for the others.

**Fix.** While changes come, the node reads the table of mounts of each namespace that it can see (`fuse/copies.rs`). If there is a copy, it commits each change before it answers.
A copy that `umount` takes along by propagation doesn't count, or every machine with sandboxed services would be slow. A search is good for 0.1 s, or for 500 times as long as it took.

**What is left.** Nothing announces a new namespace. One can be made and unmounted while the node is paused, after a change that was answered when there was no copy. Only committing every change would cover that.
Stores to mappings and calls in rings aren't answered one by one. Refusing those would fail programs in containers.

**Tests.** `umount-beside-a-copy`. `unheard-umount` is expected to fail.

**Cost.** On a mount that is bound into a container, each change takes as long as an `fsync`. `--only-fsync-saves` turns that off, and `syncfs` still saves there.
