# F232: an open log kept a quota lifted

**Found by** an independent test of [F805's fix](F805-overwriting-at-a-quota.md#on-two-nodes), which brought it in.

**How it showed.** A tree had 100 MiB under a quota of 8. A log there was emptied and stayed open, and the excess was deleted. Emptying a file, filling a second and then refilling the first brought the use to 24 MiB.

**Cause.** Overwrites that overlap share one figure, the use before the first of them. An open log overlaps with all later ones, so the figure never ended.

**Fix.** Bytes can be given twice only if some other file takes them. So the figure ends once a node's other files have added over 1 MiB more than it has deleted (`node/quotas/overwrites.rs`). That node says so in a heartbeat before its commit, and the news passes it on.
Files that are empty by then keep the figure, and later ones begin a new one. While a figure stands, `shoal run` goes through the mount in that tree, so that its writes are counted.

**Wrong guesses.**
- The first fix let the figure fall to the use plus all that had been emptied. It passed the trial, whose log is small. A review showed that it does nothing where the log itself was the excess.
- The second took the figure from files that had it already, and counted no deletions. An independent test found that scratch files then left an overwritten file empty (`scratch-files-end-an-overwrite`).
- A time limit on the figure was weighed. It would cut a slow overwrite short, which is F805 again.

**Tests.** The trials `an-open-log-keeps-a-quota-lifted` and `an-emptied-log-keeps-a-quota-lifted`. In the simulation, `an_emptied_log_gives_later_files_no_room_beyond_a_quota` tries each placing on two nodes, and `overwrites_beyond_a_quota_may_overlap_for_long_and_beside_small_changes` guards F805.

**Cost.** Beyond a limit, an overwrite can get `EDQUOT` if it overlaps an earlier one, and other files took over 1 MiB between the two truncations or in the lease before.
