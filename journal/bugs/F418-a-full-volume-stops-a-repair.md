# F418: a spent quota or a full volume stopped a repair too late

Found by an independent test of the operator's tools.

**How it showed.** The repair let go of the blocks, and then failed with `EDQUOT` or `ENOSPC`. The files failed even after their leaf was back.

**Cause.** It made `lost+found` and its report as any program would, after the step that can't be undone.

**Fix.** That of F403: a repair is under no quota, and checks first that there is room for its copies, its report and 2 MiB more.

**Test.** The trials `spent-quota-stops-a-repair` and `full-volume-stops-a-repair`.

**Cost.** The room is checked, and not reserved. If writers fill the volume meanwhile, make room and run the repair again.
