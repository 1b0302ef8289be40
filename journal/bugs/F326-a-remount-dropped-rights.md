# F326: a user's remount dropped the group and the ACLs of its mount point

**Found by** an independent test of [F117's fix](F117-rsync-lifts-a-users-seal.md).

**How it showed.** After a dead mount had been replaced and then unmounted, the directory had the user's own group and no ACLs. Its mode stayed, so that group got the rights of the former.

**Cause.** The new mount is made on a new directory, which was given only the old one's mode.

**Fix.** It gets the group and the ACLs too (`fuse/fusermount.rs`). A user can't give a directory to a group that it isn't in, so the group's rights are then taken away. That costs nothing.

**Test.** `remount-keeps-a-directorys-rights`.
