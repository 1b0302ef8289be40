# S15: unlocking passed the limit on ranges, and the mount hung at the next failover

**How it showed.** `ranges-made-by-unlocking`: a user made 2.2 million holes in one lock. After a failover the node could never join again.

**The cause.** Only taking a lock looked at the limit, though a hole makes two ranges of one. A node declares all its ranges in its hello, which outgrew a message.
The limit was also one for the whole node, so one user could refuse locks to all.

**The fix.** `node/lock_budget.rs`. Every call that may add a range needs room, and holds that room until it is over. An unlock that would split a range gets `ENOLCK`, as POSIX allows; any other unlock always succeeds.
Ranges count against the user who took their owner's first. A user may have the 262,144 that a node had, but never more than it leaves free of 524,288. Root has 65,536 besides.

**Tests.** The trial, and a unit test of the shares. By hand, three users and root took all 589,824 ranges, and the node outlasted a failover.

**Cost.** A hello can be a little over twice as long. Twenty users together can still use up what all but root share. [One with many ids](S17-all-the-opens.md) counts once.

An independent check only read the fix, and found no fault.
