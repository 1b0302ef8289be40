# F935: an NFS client works on under a lock file that it has lost (open)

**Found by** an independent test of the exports. It is the rest of [F902](F902-nfs-lock-reclaimed.md).

**How it showed.** A client and a node each added one to a counter under a lock on another file, while Ganesha restarted. Neither got an error, and it rose by one.

**Cause.** Ganesha's locks end with it. Linux's client then fails calls on the locked file, and on no other. The same script fails on ext4 that is exported in the same way, with or without a grace period, since that doesn't hold back local programs.

**Options.** None was built.

| | Why not |
|---|---|
| The mount keeps a dead Ganesha's locks for the grace period | A stopping Ganesha unlocks as a client does. If the node ends too, its locks must go within a lease, and reclaims would bring F902 back |
| All handles become stale if any lock was held | The mount can't tell whose lock it was. So every program on every client would fail until it mounted again |

**Tests.** `nfs-client-works-on-under-a-lost-lock-file` is expected to fail.
