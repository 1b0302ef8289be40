# F523: long tags passed for a full destination

**Found by** an independent test of backups, by reading.

**How it showed.** A directory was replaced by a file that the backup failed to copy, and another file had 8 KB of tags. The run removed the directory's copy, so the destination had neither version.

**Cause.** ext4 gives `ENOSPC` when one file's attributes outgrow a block. A run that lacks room removes the versions that it has set aside.

**Fix.** That error counts as a lack of room only if the destination has less than 1 MiB free. Root's reserve counts, which our first fix missed (`long-tags-in-roots-reserve`). Never counting it would leave a truly full destination with no way to make room.

**Test.** `long-tags-make-a-backup-drop-former-versions`.
