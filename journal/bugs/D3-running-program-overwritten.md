# D3: a paused node's running program was overwritten

**Found by** a review of the code.

**How it showed.** `cp` over a program succeeded while its node was paused, and the program went on with the new bytes.

**Cause.** A writer asks the nodes that have the file open, and one without a lease counted as saying no.

**Fix.** The node lists its running programs for its warden, which names them to the leader before it says that the kernel's cache is empty. The leader waits for that word, without which the trial still failed 2 runs of 4, and answers for that node (`server/members/wardens.rs`).
A machine that is cut off is still unheard. To mend that, the journal would have to record each running program.

**Test.** The trial `running-program-is-overwritten`.

**Cost.** One more message of protocol 17. A program that ends during the pause counts as running until its node is back.
