# F308: a store that only the servers reached cost a node its work

**How it showed.** An independent test of the core cut all nodes off from a store for 25 s. One wanted a file that another had changed, and the second lost its work and its mount.

**The cause.** A node that can't commit falls silent on purpose, so that it can't keep its locks for ever. The leader took them for an asker that couldn't use them either.

**The fix.** Each heartbeat says whether its node *presses*: a program is waiting, and every disk has answered since (`node/waits.rs`). A silent node loses nothing while no node that is heard presses.
After an outage a node waits a lease before it presses, since the other may take longer to dial the store again. The same rule keeps a guess, a chore, or the old request of a paused node from fencing anybody, even after a failover.

At first any wait pressed for every lock. A review found that a healthy node's wait for some file lock, which can last for days, then undid the fix.
So a heartbeat now says whether its node waits for keys or only for file locks, and the leader matches each wait for a file lock with its own holder.
Waits for keys are still not matched, which lock servers would have to report. They end within a lease, and what is then taken is only what some program has asked for.

Both ends look once a heartbeat, and so missed most tries of a loop of `flock -w 0.1`. Now the leader counts a withdrawn call in its next round, and its node goes on pressing for file locks for `absence_timeout`.

**Tests.** `store-that-only-the-leader-reaches`, `store-outage-beside-a-wait-for-a-lock`, `brief-waits-for-a-silent-nodes-lock`.

**The cost.** A call that meets a node whose lease is already over waits about a heartbeat longer. A node that waits asks each disk four times a lease.
