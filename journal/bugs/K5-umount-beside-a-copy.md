# K5: `umount` of a mount that has a copy returned without saving (partly open)

**How it showed.** It was among [the kernel's own](../bug-K-the-kernels-own.md). With a bind mount left, `umount` returned, the node was killed, and the last second's files were gone.

**Cause.** Linux syncs only when a file system's last mount goes, and sends no request for the others.

**Fix.** While changes come, the node reads the table of mounts of each namespace that it can see (`fuse/copies.rs`). If the mount is at two places, it commits each change before it answers, and gives `shoal run` no permit.
Its own table announces changes. For the others a search is good for 0.1 s, or for 500 times as long as it took.

**Tried and dropped.** At first a private namespace's copy at the same place counted too. But `unshare --mount` makes one of every mount, for programs that never use it.
Beside one, making 1,200 names took 16 s in place of 0.2, on a crowded machine, and `rename-wins-twice-on-a-moved-mount` ran out of time.

**What is left.** Such copies; changes from before a copy was noticed; and stores to mappings, which aren't answered one by one. A namespace can also be made and unmounted while the node is paused, as in `unheard-umount`. Only committing every change would cover that.

**Not built.** By reading, Linux flushes the file of `acct(2)` when the mount that it was opened on goes, and `umount` waits for that. A helper in a process namespace of its own could keep such a file.
That would cover the mount's own `umount` whatever its copies, with no cost in speed, but not a copy's.

**Tests.** `umount-beside-a-copy`. `unheard-umount` is expected to fail.

**Cost.** On a mount that is bound into a container, each change takes as long as an `fsync`, as above. `--only-fsync-saves` turns that off, and `syncfs` still saves there. Any other mount makes one more system call for each change.
