# L31: the fix of L8 unmounted a user's other mount, and still lost files over a directory that wasn't empty

**How it showed.** A user mounted on one directory from two machines that share it, as with a home directory on NFS, or from two mount namespaces. The first mount vanished when the second came, and its directory was left bare and writable.
And where a dead mount covered files, the first `shoal mount` took it away and failed. During the second, 6 files were written and synced on the bare directory.

**Cause.** [L8's fix](L08-bare-directory.md) renames a new directory over a sealed one. Linux then detaches whatever is mounted on the old one elsewhere. And the rename can't replace a directory that has files, which was found out too late.

**Fix.** Only an empty directory on a local file system is sealed. Over any other, a dead mount stays, and `shoal mount` refuses each time.
A node holds a lock on the directory that it has sealed, and no directory with another node's lock is replaced (`fuse/claims.rs`). A second mount goes onto it as it is.

**Tests.** The trials `user-mounts-on-one-directory` and `remount-over-files`. Both failed before this.

**Cost.** A user's dead mount in a home directory on NFS has to be unmounted by hand. If two namespaces mount on one directory and the one that sealed it last dies, its first replacement fails, with the line that says to stop the writers.
