# F808: a read-only mount deleted snapshots and lifted quotas

**Found by** an independent test of rights.

**How it showed.** `shoal snapshot delete` and `shoal quota rm` succeeded on a mount made with `--ro`.

**Cause.** The kernel passes any `ioctl` on, and only the request for tags looked at the mount.

**Fix.** Each request declares whether it needs root and a writable mount, in a match with no default (`fuse/control/needs.rs`). A mount counts as read-only if all that the caller has of it are.

**Test.** `read-only-mount-deletes-a-snapshot`.

**Cost.** `shoal backup` makes and deletes snapshots, so it needs a writable mount.

**Left.** A read-only bind mount isn't refused while its caller also has a writable one of the same node.
