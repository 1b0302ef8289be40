# F905: a listing by NFS ended early, with exit code 0

**Found by** an independent test of the exports.

**How it showed.** Beside another node's renames, `ls` gave none of 300 files.

**Cause.** Ganesha 4.3 looks up each name that it has listed, and fails the whole request with `ENOENT` if one has gone. The C library takes that for the directory's end.

**Fix.** On a mount with `--nfs`, such a name leads that thread to a file which can't be opened (`fuse/mounted/nfs.rs`). Ganesha then lists the name without attributes. [The decision](../decisions/a-mount-for-nfs.md) has the other options.

**Test.** `nfs-listing-ends-early`.

**An independent test of the fix** found [F912](F912-nfs-listing-beside-a-replaced-link.md).
