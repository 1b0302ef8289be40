# F140: an unseen `stat` gives `ESTALE` beside a directory's sync (open)

**Found by** an independent test of the mount. 0.2.0 has it too.

**How it showed.** Outside the mount's PID namespace, `stat` of a file that another node had renamed gave `ESTALE`, while a program kept listing and syncing its directory.

**Cause, by reading.** `find_for_unseen` refuses when the old name's directory stays locked for 20 ms, and then for 100. The kernel holds that lock through a directory's `fsync`, so both tries are refused.

**Fix.** None has been tried. That sync could count as a reason to wait.

**Tests.** `unseen-stat-beside-a-directory-sync` is expected to fail.
