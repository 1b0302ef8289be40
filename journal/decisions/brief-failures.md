# Brief failures

## A lost leader

A standby waited `leader_timeout`, a second. A prototype with a fifth of that failed over in 0.4 to 0.6 s. But loaded virtual machines stand still for 300 to 900 ms,
and a false failover costs more than such a stall: caches, filters, merges and the map of locks all start again.

**So the timeout stays, and a late beat makes the standby dial the leader's port.** A kernel accepts whatever its process is doing.

| The dial is | The standby waits, from the last beat that it saw |
|---|---|
| Accepted | The whole second |
| Refused | 0.16 s |
| Unanswered | 0.28 to 0.35 s; or twice the slowest acceptance of the last hour; or the whole second if the leader has missed a beat in the last 30 s |

A standby that never reached this leader believes neither sign. One with no copy of a busy leader's state waits 0.09 s more, since loading takes it up to a second.
Nodes ask the disk after 0.31 s of silence, where it was 0.5 to 0.75. Other standbys drop their connections when the term changes, where a silent machine kept them for a lease.
The leader beats within 31 ms of any heartbeat, so only a large cluster pays for frequent beats. These parts were not timed apart.

In the simulation a sync stalls under 0.7 s in each of 20 runs, killed or cut off. It caught two planted bugs: no learning from stalls, and believing a firewall.
A leader that is paused, or cut off from the stores alone, still takes over a second to replace.

## A killed node

Its locks waited out the lease, 3.4 s. A closed connection proves nothing, since a live node closes its own, and a proxy may. The warden knows: once it has cleared the kernel, aborted the mount
and seen the node's last thread end, it says so, and the leader closes the node at once. That is safe only because no timeout in the kernel covers anything committed.

Another node read the file that it was appending to after 10 to 27 ms, in eight kills. A library node has no warden, and still takes a lease. The simulation caught a leader that took a warden's leave for a death.

## A slow link

A recall waits for up to two commits of 32 MiB. At 10 Mbit/s `ls -l` took 63 s.

| `ls -l`, four times during one copy | Seconds |
|---|---|
| A commit is due once it would take 0.3 s, by the rate of the last | 12.8, 11.9, 10.1, 11.9 |
| Also, writers rest for an eighth of the time that a recall's commit took | 1.5, 1.6, 1.6, 1.6 |

We had expected the first to do. But `ls -l` is many requests, and the writer took the lock back between them. A least holding time at the reader would turn a queue of 240 nodes into a convoy, so the slow node yields instead.
The window starts at 512 KiB and grows eightfold with each commit, so a burst on a fast link takes two more commits. A link that slows in the middle of a copy still holds others up once.

All figures are of the dev build on a crowded machine, and those from before are of an earlier run. `bench/brief-failures.py` times the last two cases.
