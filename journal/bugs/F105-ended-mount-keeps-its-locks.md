# F105: a node whose mount had ended kept its locks

**Found by** an independent test of the mount.

**How it showed.** After a pause, the warden had aborted the mount, but the node stayed alive and others waited for its files without end.

**Cause.** The last save ran before the cache was abandoned, and waited for a drop of pages, which can't be made on a dead connection.

**Fix.** On a dead connection that save is waited for half a lease at most (`fuse/mounted/data.rs`). Abandoning the cache now ends every drop that is under way, and keeps a lock only for write-backs that the node has accepted. The end of the hidden mount ends the visible one too.

**Test.** The trial `ended-mount-keeps-its-locks`.

**Cost.** None known.
