# F117: `rsync` lifted a user's seal

**How it showed.** An independent test of clients found it. After SIGTERM to a user's node, `rsync -a --remove-source-files` moved files onto the bare directory, with exit 0.

**Cause.** A user's seal is only a mode, and `rsync` gives itself rights to any directory of its own that it must fill. A user has no stronger seal: `rsync` also makes a missing directory, and replaces a file or link.

**Fix.** A user's node leaves its mount dead, as after SIGKILL.

The directory was also bare for some milliseconds while a dead mount was replaced, since the process that renames the new mount into place must have neither mount in its namespace.
That process now sheds all its mounts by `pivot_root`, and exchanges the two directories with both mounts on them (`fuse/fusermount.rs`). Where the machine's root is an initramfs, `pivot_root` can fail, and the older way is taken.

**Tests.** `rsync-lifts-a-users-seal` and `seal-lifted-during-a-remount`. `user-mount-by-link` and `a_users_dead_mount_is_replaced_safely_or_left_alone` demanded the unmounting. They now demand the dead mount.

**Cost.** After a signal `df` complains of the dead mount, until it is replaced or unmounted.
