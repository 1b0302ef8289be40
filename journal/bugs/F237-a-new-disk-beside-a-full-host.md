# F237: adding a disk makes no room while a host is full (open)

**Found by** an independent test of disks.

**How it showed.** A volume had filled its host. After an empty disk was added elsewhere, as the log and the runbook advised, writes still got `ENOSPC`.

**Cause.** [The tightest host](F210-a-full-host-stopped-the-cluster.md) bounds the whole volume, since space is given out on all disks in turn.

**What was done.** The log and the runbook now give the remedies that work: make room on that host, or empty its disk onto the new one.

**The fix that is left.** The pool would lend nothing on a full host's disks, and the budget would count their free space for nobody, as for a disk that is leaving. The accounts know only one such disk, by an operator's order. That wasn't built.

**Test.** `adding-a-disk-makes-no-room-on-a-full-host`, which is expected to fail.
