# G12: the claim that the status advised was refused

**Found by** an independent test of failures of whole machines.

**How it showed.** The first store and a standby died, and the leader lived. The status advised `claim latest --without` that standby. With an added disk the claim said that a leader was using it, and the volume stayed down.

**Cause.** A claim refuses an added disk that is being led, since its own first disk is closed, and so the leader must be that of another. But a leader that waits for its first store goes on beating on the other disks.

**Options.**

- Compare the two disks' terms and addresses. That isn't enough: a copy of the first disk, made during that term, has the same term. Nor does a closed disk say its leader's address, which a first try stumbled on.
- Have a leader stop beating on further disks while the first is away. Standbys use those beats, and a leader of 0.3.0 wouldn't stop.
- Ask the first disk's roll call as well. A server attends only the first disk that it leads, so a copy never hears from the original's leader. This was chosen.

**Fix.** `claim latest` takes an added disk whose leader is the first disk's own, and has answered its present round. `restore` and `copy` still refuse it, and so does `latest` for a disk that is being replaced, since running nodes may have unsynced data there.

**Test.** `claim-beside-a-surviving-leader`, which also has a copy of the first disk try for the added one.
