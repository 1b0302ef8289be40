# L25: `shoal give-up` listed 207 files and took 2,523

**How it showed.** A damaged leaf held a directory's inode. The list had the inodes in that leaf, and not the tree beneath the directory, which no path reached afterwards.

**Cause.** The list was the blocked keys alone. The directory's names are among those, so nothing above says what is beneath it.

**Fix.** Each file knows its parent. So the command reads every inode, around the damage and beside the running leader, and lists those all of whose names are blocked or lie beneath one that is (`node/cut_off.rs`). If a merge reuses a block meanwhile it goes on from the same key.
If it meets damage that nobody knew of, it says that all beneath the listed directories goes too.

**Test.** The trial `give-up-list`, and `giving_up_lists_exactly_the_files_that_are_left_with_no_path` in `e2e/damage.rs`, which has moved trees and hard links.

**Cost.** The command reads all the items once, or twice if a directory is hit, and keeps the directories in memory.

An independent check read the fix, and found nothing. It ran nothing for it.
