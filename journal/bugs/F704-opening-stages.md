# F704: listing or tagging brought released files back

**Found by** an independent test of the exports, and an independent test of disks and cold data.

**How it showed.** One `ls -l` by NFS staged every file of the directory, and hung while S3 was away. `shoal tag` staged its files too.

**Cause.** A file was staged as it was opened, and both open files that they never read.

**Fix.** It is staged at the first read through such a descriptor (`fuse/mounted/staging.rs`).

**Test.** `nfs-listing-stages-released-files`, `tagging-stages-a-released-file`.

**Cost.** A file that is only mapped, run, appended to or copied within the mount stays offline, and is read from S3 each time.
