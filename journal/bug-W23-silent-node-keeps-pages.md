# W23: a silent node's kernel keeps stale pages and ends

**How it showed.** With a node and its warden both stopped, a mapping there still held what another node had overwritten. Ends of open files went stale in the same way, and in two narrower cases.

**Cause.** A silent node's locks pass on by a timer, and its kernel asks nobody.

**Mended: a writer that dies during a notice.** Its locks passed on after a lease, though a follower's kernel still lacked the size. Another node could then show an end that a later `sendfile` missed.
The leader now sees a notice through whatever becomes of its sender, and doesn't fence a node while one of its sizes is untold. That ends at `absence_timeout` or an eviction, since the follower may need one of the dead node's locks. A notice is still forgotten if the leader dies too.
The test is `sizes::no_node_shows_a_size_that_a_follower_lacks_though_its_writer_is_gone` in the simulation. It costs other nodes the follower's delay, which they would have waited out for a living writer too.

**Not mended: a node that is stopped with its warden.** No code was tried, for this reason. To the cluster two machines look the same: one that has lost power, and one whose daemons are stopped while its programs run. Neither sends anything, for any length of time.
For the first, [the promises](../docs/promises.md) let others write its files once its lease is over. So they do that for the second too, whose kernel goes on answering from its pages, since no request reaches anybody.
Keeping those files blocked until the node is heard from, or is evicted, gives the right answer for the second. But then every loss of power stops the writers of each file that the machine had open, until an operator comes. One promise or the other must give, unless the kernel's pages can run out or the machine can be switched off from outside.
`multiplied_mapping` is the same: a warden that hasn't finished is as silent as one that is dead.

**Not mended: a warden that may not lend priority.** The starved thread takes in its old size whenever it next runs. Until then the answer can't be withdrawn, and nothing can make it run. Others would have to wait for word that it has, from a node that may be dead, which is the same choice.
The warden could raise the size again once the thread has run, but only by putting off its abort of a dead mount for as long as any user likes. And a moment would remain.

**Test.** The trials `suspended-mapping` and `multiplied-mapping`, which are expected to fail. The warden without rights has none.
