# F615: an upgrade skipped a scheduled snapshot, and made untouched files `modified`

**How it showed.** It was found by an independent test of restores. The server that upgraded a volume logged that its weekly snapshot lacked space. And `shoal changes`, since a snapshot made during the upgrade of format 7, listed files that no program had touched.

**Cause.** The schedule's one try for the period came before the upgrade had made the volume writable. And items were compared as they are stored, which cutting a long one changes.

**Fix.** The schedule waits until the volume is writable. If either snapshot may have long items, differences in attributes or long contents count only with a new `ctime`.

**Test.** The trials `upgrade-skips-a-scheduled-snapshot` and `changes-lists-what-an-upgrade-split`.

**Cost.** None.
