# F502: a backup of a drill's copy emptied the true backup

**How it showed.** A review of the code found it. The usual command, run on a claimed copy, mirrored that over the original's backup.

**Cause.** A copy has its original's volume id, and the marker had nothing else.

**Fix.** The marker has the copy's id too, which the status now gives.

**Tests.** `drill-empties-the-true-backup`.

**Cost.** A new field in the status. For a backup that 0.2.0 made of a claimed copy, see [F515](F514-holes-in-the-new-backup.md).
