# F526: two ways in which putting 0.2.0 back misled a backup

**Found by** an independent test of upgrades.

| Trial | Cause | Fix |
|---|---|---|
| `put-back-backup-finishes-a-run-wrongly` | To 0.2.0 a run that has detached has also made its deletions, which now come last. It finished our run, left deleted files, and said "equal" | Such a run's marker shows 0.2.0 no earlier snapshot, so it compares everything. Making it refuse the marker would have left no way back |
| `backup-misses-a-repair-while-put-back` | 0.2.0 counts no repairs, and drops our count. After its second one the counts were equal, and the lost files' copies were removed | Until `shoal upgrade`, each new leader of a volume that has been repaired counts as another repair |

**Cost.** On such a volume the first run after each failover compares everything, and keeps deleted files. Our first fix mixed the leader's number into the count, so `shoal upgrade` itself passed for a repair (`upgrade-passes-for-a-repair`).
