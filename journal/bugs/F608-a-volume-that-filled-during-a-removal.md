# F608: a volume that filled during a removal couldn't delete

**How it showed.** It was found by an independent test of adding and removing disks. Deleting failed with `ENOSPC`, and so did stores to a mapped file without holes.

**Cause.** Both borrow from the reserve, and repay it with what they free. What they freed was on the leaving disk, which gives no space.

**Fix.** What is still on the leaving disk counts against files. So they get just the room that the volume will have afterwards, and each byte that is freed there releases one elsewhere. Deleting and merging may use the room that is kept, since an earlier release may have let writers take it.

**Test.** The trials `full-volume-cant-delete-during-a-removal` and `stores-lost-on-a-full-volume-during-a-removal`.

**Cost.** `df` drops by the whole disk as its removal begins. The move itself takes space as files do, so on a full volume it still waits for room.

## The move couldn't use its own room

**How it showed.** An independent test of that fix filled the volume, and the removal waited for good.

**Fix.** Nodes borrow for a move as they do for a deletion. The leader hands out work only while all that is left fits with the reserve untouched, so the reserve isn't spent. Files can overrun their share a little, which would stall the last steps. So they leave half a reserve more until the disk is empty.

**Test.** The trial `removal-cant-use-the-room-kept-for-it`.

**Cost.** During a removal, files get up to 256 MiB less.

**The last megabyte,** an independent test of that fix found, could still stay. The checkpoints' areas left only while files had room (`emptying-a-full-volumes-disk-never-ends`). They now follow the same rule. That rule also waits for room on a sparse disk's host, which a review of the code showed that borrowing would pass by; this has no trial.
