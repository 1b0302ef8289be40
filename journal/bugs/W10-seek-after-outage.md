# W10: `SEEK_END` gave 2⁶² after an outage

**How it showed.** After the leader had been paused for 4 s, a seek to the end gave 2⁶².

**Cause.** The warden makes open files endless while there is no lease. They are put back one by one afterwards. A seek took care only if it had itself waited through the outage, and not if it came between the renewal and its file's turn.

**Fix.** The rule of [W9](W09-former-size.md): once there has been a time without a lease, every seek first sees the kernel take the true size in. That works without root too (`fuse/measuring.rs`).

**Test.** The trial `seek-to-end-after-outage`.

**Cost.** From a mount's first outage on, each seek to the end takes a look of its own. Marking each file until its size is back would spare that, and be one more thing to get wrong.
