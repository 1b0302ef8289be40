# F702: `prune` trusted a version's id

**Found by** a review of the code.

**How it showed.** On a bucket that gives ids but keeps no versions, `prune` deleted for good an object that a backup of the disks needed.

**Cause.** An id in the answer to a write was taken as proof of versioning.

**Fix.** The probe is deleted, found among the bucket's versions, and read back, as a reader would have to.

**Test.** `prune-trusts-a-version-id`.

**Cost.** The keys need the rights to list and read versions.
