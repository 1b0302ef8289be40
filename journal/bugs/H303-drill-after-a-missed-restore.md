# H303: after the fix of L182, a machine that missed a restore and mounted a copy refused the running volume

**How it showed.** An independent check found it. The original's store was within reach all along.

**Cause.** The copy was accepted later than the restore, so it passed for a further restore.

**Fix.** For a mount, a restored original whose leader still beats has not been replaced.

**Test.** The trial `drill-after-a-missed-restore`.
