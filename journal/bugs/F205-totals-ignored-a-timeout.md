# F205: `du` and `changes` ignored a timeout

**How we knew.** An independent check of a record of requests found it. While a store was down, `du` said 10 files for 110, and `changes` listed none of 100. Both exited with 0.

**The cause.** "Have all nodes commit" was written three times, and two threw the timeout away. A silent node was left out without a word.

**The fix.** It is written once, in `server/members/commits.rs`, and gives the nodes that are missing. The leader answers `Reply::Late`, the node asks again, and the command names whom it waits for. Failing with 75 would have been simpler, but programs that call `du` don't expect that.

**Tests.** The trial `du-during-a-store-outage`.

**The cost.** These commands, `quota list` and the online check now wait for a silent node that may have changes, for up to `absence_timeout`. A library node that was killed is such a node.
