# D3: a paused node's running program was overwritten

**Found by** a review of the code.

**How it showed.** `cp` over a program succeeded while its node was paused, and the program went on with the new bytes.

**Cause.** A writer asks the nodes that have the file open, and one without a lease counted as saying no.

**Fix.** The node lists its running programs for its warden, which names them to the leader before it says that the kernel's cache is empty. The leader waits for that word, without which the trial still failed 2 runs of 4, and answers for that node (`server/members/wardens.rs`).
A machine that is cut off has no warden to speak for it. So the node itself gives the leader that list before a program starts, and with the next heartbeat after one ends (`node/locks/programs.rs`).
A new leader lacks it. To mend that, the journal would have to record each running program.

**Tests.** `running-program-is-overwritten` and `running-program-on-a-cut-off-node`. `running-program-cut-off-across-a-failover` is expected to fail.

**Cost.** Two messages of protocol 17, and a round trip for each `exec`, even of a file that no other node has used. A program that ends meanwhile, or whose machine loses power, counts as running until its node is back or absent.
