# F612: once the added disk was removed, no backup could be claimed

**How it showed.** It was found by an independent test of restores, and the check of clients' requests. The claim asked for the scrapped store. And `shoal check MOUNT` called the volume damaged.

**Cause.** The tombstones weren't read if only one disk was named. The online check opened disks only as far as the last that had space, and then missed the removed one in its table.

**Fix.** Whoever lists all the disks reads the tombstones. The check opens as many as the table has.

**Test.** The trials `restore-needs-a-removed-disk` and `check-after-removing-an-added-disk`.

**Cost.** None.
