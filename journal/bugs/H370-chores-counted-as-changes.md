# H370: a machine that had only read a backup refused the true disk

**How it showed.** An independent tester found it in the first form of L304's fix. The backup was made after a crash that left a deleted file open.

**Cause.** The idle mount was given that file to free. The commit counted as a change at the backup's address, so the machine didn't forget the backup.

**Fix.** Only commits that hold a program's changes count (`node/commit.rs`).

**Test.** The trial `backup-with-a-deleted-open-file` failed 4 of 4 times without this.
