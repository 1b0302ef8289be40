# F237: adding a disk made no room while a host was full

**Found by** an independent test of disks.

**How it showed.** A volume had filled its host. After an empty disk was added elsewhere, as the log and the runbook advised, writes still got `ENOSPC`.

**Cause.** [The tightest host](F210-a-full-host-stopped-the-cluster.md) bounds the whole volume, since space is given out on all disks in turn.

**Fix.** The pool avoids the disks of a full host as it does a disk that is leaving, and the budget leaves out their free space and their host (`server/space/full_hosts.rs`). Nothing is journalled: a new leader measures the hosts, and decides the same.

- A host is full below one and a half reserves, so that the change comes before any file is refused. It is used again above three.
- A disk is avoided only while the others have room for files. After that the tightest host bounds the volume as before. So the rules by which deleting always works on a full volume needed no second version.
- The volume's reserve is worked out without the avoided space. A sparse disk of 2 PiB has one of 512 MiB, which would take all of a small added disk.

**Missed at first.** A nearly full volume takes freed space back without discarding it, since it will soon be written again. On an avoided disk it never is, so that host stayed full after everything had been deleted. Space on a full host's disks is now always discarded.

**Not built.** A budget for each host would be exact, but every grant, loan and merge would have to say on which disk it spends.

**Cost.** While a host is full the leader keeps counting its disks' free space, for up to a ninth of the time of one task. A new leader bounds the volume by that host until its first count ends, and a write waits up to 10 s for that.

**Tests.** `adding-a-disk-makes-no-room-on-a-full-host`, `full-host-is-avoided-and-used-again`.
