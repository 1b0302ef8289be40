# H70: a shared log hung for good, behind a pin that nobody needed

**How it showed.** The trial `shared-log-deadlock` failed on a very busy machine, while [L40](L40-cleared-after-an-append.md) was being mended. The build from before that fix hung in the same way.
Every node waited for one file, and its holder was itself "in a queue" to read it. A log of the holder's state showed no turn, no drop and no untold size, but one pin.

**Cause.** A read of pages stops waiting for its lock when a turn begins ([H27](H27-truncation-beside-a-fault.md)), and a truncation does when pages may be dirty. Its request stays at the leader.
If the turn was over before it ran, it asked again, behind some other node. Then the first request was granted, and pinned the lock for it. The other node's recall waited for the pin, and the operation for the other node.

**Fix.** An operation that gives a request up goes on under a new number, so the grant pins nothing (`node/txn/op.rs`).

**Test.** The trial `shared-log-deadlock`, which shows it only on a busy machine. With its patience cut to 12 s, and a load of about 100, most runs hung without the fix, and none with it.

**Cost.** None that we know of.
