# N12: four seconds of read errors made every standby exit

**Cause.** An unreadable sector is read as zeros, so that it is one more kind of damage. A new leader then found "both copies damaged", or one of half a dozen other
faults, and exited with advice to restore.

**Options.**
- Give each of those faults a twin for unreadable sectors. There are many, in labels, notes, signposts, checkpoints and a running leader's duties, and the next one would be forgotten.
- Never exit. Then `shoal up` on a disk that is really broken could only time out.
- **Chosen:** count read errors where they arise. If a try at leading fails and the count has grown, the verdict proves nothing. A server that has led, or seen a
  leader beat, stands by and tries again each `leader_timeout`, for ever. One that has only just been started exits, and says first that the errors may pass. The systemd units of servers and stores no longer give up.

**Cost.** While the errors last the standbys take the lead in turns, so the term rises about once a second for each.

**Tests.** `servers-exit-at-passing-read-errors`, which failed before.
