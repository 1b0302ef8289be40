# F132: `mkdir` gives `ESTALE` beside a node that moves the directory

**Found by** an independent record of clients' requests.

**How it shows.** While one other node moved a directory between two parents, about one `mkdir` of it in 2,500 gave `ESTALE` for `EEXIST`. It takes two threads that call `mkdir`.

**Cause, from reading.** To move a name, the kernel only tries the old parent's lock, which the other `mkdir` holds. The mount puts the directory in place before the call's second try, but it can move again in between.

**Fix.** A `mkdir`, `mknod` or `symlink` that is seen to end at a moved directory gets a stand-in for it, as a `rename` does (`fuse/mounted/names.rs`). The kernel then has nothing to move, and says `EEXIST`.
[Cordons](../decisions/cordons-round-moved-directories.md) keep most other calls from meeting a directory before its kernel has followed.

**Test.** `mkdir-beside-one-mover-is-stale`.
