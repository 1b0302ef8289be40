# F701: `prune` deleted the objects of files that damage had taken

**Found by** an independent test of disks and cold data.

**How it showed.** After `give-up`, a routine `prune` deleted the only copy of a released file's data.

**Cause.** Its scan passes over pages that were given up, so their inodes' packs looked unused. After a repair those inodes are gone altogether.

**Fix.** It deletes nothing while the volume or a snapshot has any damage, or while `lost+found` holds a repair's report. The report is written before the damage is forgotten, so there is no gap between the two.

**Test.** `prune-deletes-what-damage-took`, `prune-after-a-repair`.

**Cost.** After a repair, the operator must move its report away before pruning.
