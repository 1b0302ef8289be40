# H38: after the fix of L21, a sound copy or its original could be refused

**How it showed.** An independent check of the notes that hold at any address found three ways. In each, servers called a sound disk an old one, and exited.

1. A backup was restored beside its running original, on the same machine but with keys of its own. The original's servers then didn't start again.
2. One machine had the stores of a volume and of its copy. If the copy's store later started first, the copy was refused.
3. Format 8 had served a copy beside its original. After the upgrade both were refused.

**Cause.** Only a disk that is known for a copy goes its own way, and that knowledge was missing.

1. The backup's server couldn't ask the original's store whether it still ran, and so took the backup for its replacement.
2. A store's machine kept nothing about a copy, and held it to the original's note.
3. Format 8 marked no copies.

**Fix** (`cluster/seen`).

1. A store that refuses our keys counts as the original's if a server on this machine is using it. Without such a server it may be any volume's, and the new server exits with one line, having changed nothing.
   At first it took the original's place then, which an independent tester of the operator's tools found.
2. A copy gets a note of its own, `store-DISK-ADDRESS-N`. At first that held at any address, which caused [L43](L43-tried-backup-served.md).
3. Where two addresses have only notes of format 8, the other is marked as a copy if this disk can't have gone on to become it.
   The first version lacked that condition, and served the disk that a move had left behind. A second developer's review found that before it was merged.

**Test.** The trials `restore-beside-original-with-other-keys` and `copy-on-its-originals-machine`, which also require that an old disk is still refused.
In `e2e/old_disks.rs`, `a_copy_that_format_8_served_still_goes_its_own_way` and `the_disk_that_a_move_in_format_8_left_behind_is_no_copy`.

**Cost.** After a real move, a stranger's store at the former address must be stopped for each server's first start.
After an upgrade from format 8, whichever of a copy and its original has had both more starts and more flushes must be started first. Until then the other looks just like a disk that was left behind.

**Still open.** If that copy has been deleted, the original needs `--accept-rollback`, as an independent tester found. Format 8's notes can't tell the two cases apart, and a wrong guess would serve an old disk. The trial `copy-of-format-8-that-is-further-on` is expected to fail.
A second look found nothing more to go by: such a note has one start of the copy's store, and not those before it.
