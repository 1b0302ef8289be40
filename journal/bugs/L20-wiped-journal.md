# L20: a volume whose notes and journal were wiped was served empty

**How it showed.** One stretch of zeros over the notes and both copies of the journal. A server led the volume from its last checkpoint, without twenty synced files, and the checker called it clean.

**Cause.** Only a note says that the journal must reach some place, and having no note was normal: a new volume had none.

**Fix.** `mkfs` writes notes, so that every volume has one, and a volume with no whole note, spare or receipt is refused. One of format 7 that has never been led is let through. On one disk the receipts of [L19](L19-wiped-last-batch.md) lie outside such a stretch, and give it away too.

**Test.** The trial `wiped-journal`, and `a_journal_that_is_wiped_along_with_all_that_tells_of_it_is_missed` in `hostile/last_batch.rs`, which wipes the receipts as well.

**Cost.** A volume that has lost every note and receipt is refused even if its journal is whole. That takes four separate sectors.

An independent check read the fix and the changed set-up of the tests, and found nothing.
