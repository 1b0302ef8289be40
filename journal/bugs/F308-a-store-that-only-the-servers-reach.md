# F308: a store that only the servers reached cost a node its work

**How it showed.** An independent test of the core cut all nodes off from a store for 25 s. One wanted a file that another had changed, and the second lost its work and its mount.

**The cause.** A node that can't commit falls silent on purpose, so that it can't keep its locks for ever. The leader took them for an asker that couldn't use them either.

**The fix.** Each heartbeat says whether its node *presses*: a program is waiting, and every disk has answered since (`node/waits.rs`). A silent node loses nothing while no node that is heard presses.
After an outage a node waits a lease before it presses, since the other may take longer to dial the store again. The same rule keeps a guess, a chore, or the old request of a paused node from fencing anybody, even after a failover.

The leader doesn't match askers with holders, which lock servers would have to report. So a healthy node that has long been waiting for something else, such as a file lock, counts too.

**Test.** `store-that-only-the-leader-reaches`.

**The cost.** A call that meets a node whose lease is already over waits about a heartbeat longer. A node that waits asks each disk four times a lease.

**What is left,** by reading: a healthy node's wait for any file lock counts as a need of every lock. [A patch](../patches/F308.patch) has a fix and trials for that, and has never been compiled.
