# F511: backups stayed stuck

**How it showed.** An independent test of backups found it. They failed for good after `--quick` and a deleted snapshot, after one failed move, and after a swap of long tags.

**Cause.** The times of quick runs were forgotten. A failed move could only be repeated. Tags were set one by one over the old ones.

**Fix.** The marker keeps the times of the last 16 quick runs. A failed move is compared in full by the next run. Attributes that differ are removed first.

**Tests.** `backup-disowns-its-own-files`, `backup-sticks-after-a-failed-move`, `backup-cannot-swap-long-tags`.

**Cost.** A directory whose move failed is copied again.
