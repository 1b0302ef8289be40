# D21: `prune` on an old copy broke the original

**Found by** a review of the code.

**How it showed.** The original's released files gave `EIO` until each delete marker had been removed by hand.

**Cause.** A copy that stands in its original's place can't know what was released after it was made.

**Fix.** A reader that finds an object missing reads its last version, and logs that. `shoal check` names each such object, since old versions may expire.

**Test.** `prune-on-an-old-copy-breaks-the-original`. The case of a lost object in `cold-data-in-s3` now deletes the version too.
