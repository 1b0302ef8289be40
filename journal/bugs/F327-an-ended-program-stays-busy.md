# F327: a program that ends on a silent node still gives `ETXTBSY` (open)

**Found by** the check of the promises (`programs`, seed 664160863).

**How it showed.** A node was paused during an `execve`, and lost its work. That call failed as the node woke. For about half a second more, until the node had exited, another node's `open` for writing got `ETXTBSY`.

**Cause.** It is the cost of [D3's fix](D3-running-program-overwritten.md). For a silent node the leader goes by its last list of programs. Linux tells only the node that one has ended.

**Options.** To forget the list would let running programs be overwritten again. To make the writer wait would hold it up for a minute, where it nearly always has to be refused anyway. Neither was built.

**Test.** `ended-program-of-a-paused-node-stays-busy` is expected to fail. The check of the promises still reports such a refusal as a violation.
