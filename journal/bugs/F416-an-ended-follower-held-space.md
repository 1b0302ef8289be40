# F416: an ended follower held space after a failover

**How we knew.** An independent check of a record of requests found it. A deleted file's space stayed in use for a minute, with no reader and no snapshot.

**The cause.** A new leader kept every temporary snapshot for a minute, in case its reader was out of touch.

**The fix.** It keeps them only until every node has been in touch for long enough to renew its holds.

**Tests.** The trial `ended-follower-holds-space-after-a-failover`.

**The cost.** None.
