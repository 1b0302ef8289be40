# F510: backups failed after a repair, or removed what it had taken

**How it showed.** An independent test of repairs found the failure, and a reading the removal.

**Cause.** The list of changes can't be had from a snapshot with a lost leaf. And a mirror took every missing file for deleted.

**Fix.** Without the list, everything is compared. After damage, a repair or a restore, what the volume lacks joins [the exceptions](../decisions/backups-with-exceptions.md).

**Tests.** `backups-fail-after-a-repair`, `backup-removes-what-a-repair-took`, `backup-removes-what-a-restore-took`.

**Cost.** That run reads both sides whole, and keeps users' own deletions too until `--repair`. The feature `repair` has a count as its state, which 0.2.0 carries along unread.
