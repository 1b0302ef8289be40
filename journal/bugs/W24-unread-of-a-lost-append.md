# W24: `FIONREAD` counted an append that its node had lost

**How it showed.** In the check of the promises (`ends`, seed 616392), a node appended to a log, was paused and was fenced. Afterwards `FIONREAD` on another node gave an end that the log never had.

**Cause.** An append gave its size to the kernels that have the file open before it was committed. Nothing took that size back when the writer was fenced, and `FIONREAD` asks nobody.

**Fix.** A size is told only once it is committed (`node/locks/growth.rs`). A node first asks whether the file has a follower at all, so that other files need no commit.

That alone would be worse: a node that died between the commit and the notice would leave kernels with too small a size. So the commit names those sizes. If their notices don't come within a heartbeat the leader sends them, and it puts the fence off until they are answered (`server/members/owed.rs`).

Having the kernels look again at the fence was ruled out by reasoning. A look needs the lock, so it races whoever gets that next, and an earlier `FIONREAD` would still have counted the append.

**Test.** The trials `unread-of-a-lost-append` and `append-saved-by-a-dead-node`.

**Cost.** Protocol 11. An append to a file that another node has open for reading takes a commit as well as a round trip.
