# F706: `release` and `stage` waited again for each file

**Found by** an independent test of disks and cold data, and a review of the code.

**How it showed.** `release` on a full volume with a snapshot, and `stage` without S3, stood still for as long as there were files.

**Cause.** Every failure was taken for that one file's.

**Fix.** The bucket says whether a failure is the object's or its own, and `stage` ends at the first of its own. `release` ends at the first change that has waited for room in vain.

**Test.** `release-stands-still-on-a-full-volume`, `stage-outwaits-s3-for-each-file`.

**A wrong guess.** That didn't make the first trial pass. With a snapshot no change fails: each waits for a merge to refill the reserve, and about 30 files a second are released. So the command goes on, and first says what it waits for.
