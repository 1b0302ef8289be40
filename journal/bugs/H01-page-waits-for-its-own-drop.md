# H1: a short outage hung a shared log for good

**How it showed.** After the leader had been paused for 4 s, appends and mapped reads of one log waited for ever on every node. On one node an append and a `sendfile` blocked each other for 30 s.

**Cause.** After an outage the kernel takes open files to be endless, and the read of a last page waits until that size has fallen. That takes a look, and perhaps the lock. An append meanwhile had to drop the old last page before its size could be shown or its lock go.
Unlike a revocation, that drop didn't go round the pages being read. So it waited for the page, which waited for the look or the lock, which waited for the drop.

**Fix.** Every drop that a lock or a request waits for now goes round the pages whose read is waiting (`node/locks/promises/parts.rs`). They are read again afterwards. [The rule](../../docs/internals/coherence.md#what-may-wait-for-what) is written down.

The other way was for a page's read never to wait. But it would then have to fail, which is `SIGBUS`, or give zeros that could pass for data.

**Test.** The trials `shared-log-deadlock` and `append-and-sendfile-stall`.

**Cost.** None that we know of.

An independent check ran truncations beside mapped loads and `sendfile`, and found [a circle that is still there](H27-truncation-beside-a-fault.md).
