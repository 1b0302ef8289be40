# F706: `release` and `stage` waited again for each file

**Found by** an independent test of disks and cold data, and a review of the code.

**How it showed.** `release` on a full volume with a snapshot, and `stage` without S3, stood still for as long as there were files.

**Cause.** Every failure was taken for that one file's.

**Fix.** The bucket says whether a failure is the object's or its own, and `stage` ends at the first of its own. `release` ends at the first change that has waited for room in vain.

**Test.** `release-stands-still-on-a-full-volume`, `stage-outwaits-s3-for-each-file`.

**A wrong guess.** That didn't make the first trial pass. With a snapshot no change fails: each waits for a merge to refill the reserve, and about 30 files a second are released. A warning came first, and mended nothing.

**The second fix.** To release a file that a snapshot holds frees nothing, and takes room for the copy of its inode. So that no longer draws on the reserve: once there is no room to add, such a file is refused at once.
Files that have changed since the newest snapshot are still released, since that makes room. The trial is `release-crawls-on-a-full-volume`.

**Cost.** On such a volume, the snapshot must be deleted before those files are released, and not after.
