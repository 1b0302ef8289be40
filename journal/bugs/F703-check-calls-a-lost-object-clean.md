# F703: `check --data` called a volume clean whose released data was gone

**Found by** an independent test of disks and cold data.

**How it showed.** A released file's only object was deleted, and the check ended with 0.

**Cause.** Nothing in the checker looked at the bucket.

**Fix.** For each released file it reads a few bytes of each object, or with `--data` verifies each chunk (`check/released.rs`). If the bucket can't be reached, it says so and exits with 2.

**Test.** `check-calls-a-lost-object-clean`, `check-looks-at-the-bucket`.

**Cost.** At least one request for each released file. The machine that checks needs `s3.toml`.

**An independent test of the fix** found that a 403 counted as damage. It now leaves the check unfinished (`check-calls-a-refusing-bucket-damage`). It also found [F709](F709-check-beside-prune.md).
