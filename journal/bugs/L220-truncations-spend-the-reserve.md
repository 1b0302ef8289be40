# L220: truncations that freed nothing used up a full volume's reserve

**How it showed.** An independent tester of the core gave 351,000 empty files a size with `truncate`, on a full volume of 64 MiB. Then every `rm` gave `ENOSPC`.

**The cause.** Any change of size, and any punching or zeroing, counted as a deletion. But the inode's size and times are varints, so each file could take 15 bytes of the reserve for good.

**The fix.** If such a call frees no sector and makes the inode longer, it needs the same room as a call that adds (`check_growth` in `node/fs/file.rs`). That room lasts an eighth into the reserve, so `O_TRUNC` of an empty file still works on a volume that data has filled.

**Test.** The trial `truncation-that-frees-nothing`, on a volume that is past that point already. In the tester's own case, truncations are now refused after 88,000 files, and deleting works.

**Not covered,** by reading: a truncation that replaces a file's last sector, and the removal of an attribute that is shorter than what the times grow by. Each takes a dozen bytes at most, once for a file.
