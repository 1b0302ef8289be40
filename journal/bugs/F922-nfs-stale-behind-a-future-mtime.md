# F922: an NFS client kept old bytes of a file that was dated in the future

**Found by** an independent test of the exports.

**How it showed.** After another node's `cp -p` of the same size and date, even a client with `noac` read the former contents.

**Cause.** Ganesha's change attribute is the later of `mtime` and `ctime`.

**Fix.** On a mount for NFS such a file shows a `ctime` just after its `mtime`, by an amount that follows from the true `ctime`.

**Tests.** `nfs-stays-stale-behind-a-future-mtime`.

**Cost.** NFS clients don't see such a file's true `ctime`.
