# F134: a node panicked after its waiting mount was unmounted

**Found by** an independent test of [U8's fix](U8-writes-beneath-a-waiting-mount.md).

**How it showed.** A user unmounted a mount that was waiting for its server. The node aborted once the server was back, and the directory stayed sealed. Root's `umount` waited for the cluster. Two of a user's nodes that started at once on a dead mount could block it.

**Causes.** A session that fails is dropped, which saves on an executor of its own, and the command set its mount up within another. A joining node never looked at its mount.
And two nodes each exchanged the other's new mount for the dead one, and then waited for that to answer.

**Fix.** The mount is set up outside any executor. A joining node looks every 0.1 s whether it is still mounted, and otherwise lifts the seal and exits with 0. `MountPoint` tidies up after every failed start, where only one kind did.
Nodes take turns at a place, by a lock on a byte of its parent (`fuse/claims.rs`), and one that then finds another's new mount refuses. Any user can hold such a lock, so after 10 s a node goes on without its turn.

**Tests.** `unmounting-a-waiting-mount`, `root-unmounts-a-waiting-mount` and `mounts-at-once-over-a-dead-one`.

**Cost.** If a waiting mount is unmounted in its node's namespace, its copies in others die too. A plain `umount` still waits, and can be killed, since it first calls `stat`. With `-c`, as systemd runs it, or with `-l`, it does not.
