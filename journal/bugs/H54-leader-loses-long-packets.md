# H54: a leader whose long packets to a store were lost led for ever

**How it showed.** An independent tester of the cluster's core found it. It couldn't write its journal, so every sync hung, though a sound standby was there.

**Cause.** Its beats go by the link for small questions, which worked.

**Fix.** A leader doesn't beat on a disk while one of its links to that store is [clogged](H53-node-loses-long-packets.md), so a standby takes over.

**Test.** The trial `leader-loses-long-packets`.

**Cost.** As for H53. A clogged leader with no standby renews no leases, so cached reads wait too. It also caused [H59](H59-leader-on-a-slow-network.md).
