# S12: 64 full rings got the node fenced

**How it showed.** `ring-flood`: one user kept 64 rings full of one-byte writes, all within their credit. The node stood still for seconds.

**The cause.** Every operation empties all rings under the node's mutex, and then renews their credit. Each ring had the whole allowance, over 5,000 calls. And each ring's thread queued for the mutex to do the same again, ahead of the lease's renewal.

**The fix** (`node/rings/credit.rs`, `fuse/rings/keeper.rs`).
- All rings share the allowance that each had, so emptying them takes no longer with 256 than with one.
- The node counts the time that it spends on their calls. Once that is more than half, beyond a burst of 50 ms, they get no credit until it has rested.
- The rings' threads take turns, so only one at a time waits for the mutex.

**The test.** The trial.

**Cost.** With many rings on one mount each has less credit, so programs wait for the node more often, and with over 16 the largest writes go through the mount. A user who floods its rings slows other users' too. This wasn't timed.

An independent check read the fix and ran its trials again. It tried no new case.
