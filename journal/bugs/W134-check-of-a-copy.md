# W134: the checker passed a backup by reading its original's added disk

**How it showed.** An independent tester of the operator's tools found it. The backup's own added disk lacked most of its data, and `shoal check` called it clean.

**Cause.** Only a leader asked whether the first disk had moved before it followed a signpost.

**Fix.** The checker asks too, and exits with 2 until each added disk is named (`cluster/check.rs`). `--store` now goes with `--dir`, for that.

**Test.** The trials `check-of-a-copy` and `check-after-an-added-disk-moved`.

**Cost.** Added disks must be named to check a volume that no leader has served where it is now, or one of format 7.
