# D3: a paused node's running program was overwritten

**Found by** a review of the code.

**How it showed.** `cp` over a program succeeded while its node was paused, and the program went on with the new bytes.

**Cause.** A writer asks the nodes that have the file open, and one without a lease counted as saying no.

**Fix.** The node lists its running programs for its warden, which names them to the leader before it says that the kernel's cache is empty. The leader waits for that word, without which the trial still failed 2 runs of 4, and answers for that node (`server/members/wardens.rs`).
A machine that is cut off has no warden to speak for it. So the node itself gives the leader that list before a program starts, and with the next heartbeat after one ends (`node/locks/programs.rs`).
A new leader lacks it, and goes by [the list in the journal](H623-a-stopped-node-holds-up-a-failover.md), which has each mount's programs, and those that ended in the last quarter of a lease.

**Tests.** `running-program-is-overwritten`, `running-program-on-a-cut-off-node` and `running-program-cut-off-across-a-failover`.

**Still open.** Beyond `absence_timeout` a machine that is cut off is taken for dead (`running-program-cut-off-for-too-long`). Nothing tells the two apart, and a dead one's programs must become writable at some time.

**Cost.** Two messages of protocol 17, and a round trip for each `exec`, even of a file that no other node has used. One that hasn't run in the last second also waits for the journal. A program that ends meanwhile, or whose machine loses power, counts as running until its node is back or absent.
