# F613: running `remove-disk` again changed its order

**How it showed.** It was found by a review of the code, and an independent test of adding and removing disks. Run again without options, it removed a disk that was only to be emptied, at the default rate. It could also call a removal cancelled that went on.

**Cause.** The command always sent its own options. And the status shows one removal, which is the earlier disk's until that has its tombstone.

**Fix.** Options that aren't given are those of the removal under way. The watch waits out an earlier disk's tombstone.

**Test.** The trials `watching-an-emptying-removes-the-disk` and `removal-is-called-cancelled`.

**Cost.** To remove a disk after `--empty-only`, give `--cancel` first.
