# F912: a listing by NFS failed beside a replaced symbolic link

**Found by** an independent test of the fix for F905.

**How it showed.** About three listings in 100 gave `EREMOTEIO`.

**Cause.** Ganesha looks a link up by name three times, last in `readlinkat`, and takes any failure of that for a lack of memory. The mount gave `EBUSY` for a link that had gone. A longer target than the first lookup's fails likewise.

**Fix.** The mount keeps the target that the listing thread first found. If the name then leads elsewhere or nowhere, that thread gets a stand-in with that target (`fuse/mounted/nfs.rs`). Its attributes give `EBUSY`, which has the client ask again.

**Test.** `nfs-listing-fails-beside-a-replaced-link`.

**Cost.** The node reads each listed link's target once more.
