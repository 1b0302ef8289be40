# F709: `check` called a volume damaged beside `prune`

**Found by** an independent test of [F703's fix](F703-check-calls-a-lost-object-clean.md).

**How it showed.** A released file was deleted and pruned during a check, which then missed its objects.

**Cause.** The check reads a temporary snapshot, and `prune` heeded only named ones.

**Fix.** It also heeds each temporary snapshot that a reader holds.

**Test.** `check-beside-prune-reports-damage`. It used to demand that `prune` delete the objects during the check. It now demands that they go by the time the check has ended, or just after.

**Cost.** `prune` reads those snapshots too, and leaves what they name for its next run.
