# F808: a read-only mount deleted snapshots and lifted quotas

**Found by** an independent test of rights.

**How it showed.** `shoal snapshot delete` and `shoal quota rm` succeeded on a mount made with `--ro`.

**Cause.** The kernel passes any `ioctl` on, and only the request for tags looked at the mount.

**Fix.** Each request declares whether it needs root and a writable mount, in a match with no default (`fuse/control/needs.rs`). A mount counts as read-only if all that the caller has of it are.

**Test.** `read-only-mount-deletes-a-snapshot`.

**Cost.** `shoal backup` makes and deletes snapshots, so it needs a writable mount.

**A read-only bind mount** still passed while its caller also had a writable one (`read-only-bind-mount-deletes-a-snapshot`). FUSE doesn't say by which mount a request has come, so the client, which the commands and Python share, checks its own descriptor against the same declaration. A program that makes the `ioctl` itself gains nothing by leaving that out, since it could use its writable mount.
