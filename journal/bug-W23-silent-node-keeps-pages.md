# W23: a silent node's kernel keeps stale pages and ends

**How it showed.** With a node and its warden both stopped, a mapping there still held what another node had overwritten. Ends of open files went stale in the same way, and in two narrower cases.

**Cause.** A silent node's locks pass on by a timer, and its kernel asks nobody.

**Mended: a writer that dies during a notice.** Its locks passed on after a lease, though a follower's kernel still lacked the size. Another node could then show an end that a later `sendfile` missed.
The leader now sees a notice through whatever becomes of its sender, and doesn't fence a node while one of its sizes is untold. That ends at `absence_timeout` or an eviction, since the follower may need one of the dead node's locks.
The test is `sizes::no_node_shows_a_size_that_a_follower_lacks_though_its_writer_is_gone` in the simulation. It costs other nodes the follower's delay, which they would have waited out for a living writer too.

**Mended: the leader dies too.** The notice went with it, and a follower that hadn't yet heard kept the old end for good. A new leader that misses a node now has every follower take in the committed sizes of its open files,
which the leader reads with no lock, before it fences that node (`server/members/retelling.rs`). The test is `sizes::no_node_shows_a_size_that_a_follower_lacks_though_its_writer_and_the_leader_are_gone`.
Such a failover costs a read for each followed file. If a follower needs a lock to take a size in, as for a setter that it can't see, no lock is granted until `absence_timeout`.
Holding each commit back until its sizes are told would need none of this, but a follower that needs one of the writer's locks would then wait for that very commit.

**Mended: a warden that is late.** We had argued that a machine without power and one whose daemons are stopped look the same, since neither sends anything. That was wrong: the second one's kernel still acknowledges TCP.
So each warden now has a connection of its own to the leader (`fuse/vouching.rs`, `server/members/wardens.rs`). While a node is silent the leader sends small probes there, and once the lease is over it asks whether the kernel is clear.
The node isn't fenced, and no larger size counts as told, until one of these:

- The warden says so. It has then dropped all pages and ACLs, seen every setter run, and made the open files endless, in that order.
- The connection closes. A warden that exits holds it until its last drop has ended.
- A probe has gone unacknowledged for half a lease. That is known before the lease ends, so a loss of power costs no more than it did.
- The node is evicted, or `absence_timeout` passes.

That covers a warden that is stopped or starved, and one whose drop takes long because of thousands of mappings. A drop that waits for the file's list of mappings no longer counts as one that waits for a page.
It also covers a warden that may not lend priority: it waits until the thread has run by itself, and puts off the abort of a dead mount for that.
A leader doesn't step aside for such nodes, even if they are most, since its successor would know nothing of them.

We chose to keep all of the node's locks, and not just those of its open files. The leader has no exact list of those, and one would take a round trip for each `open`, first page and ACL.
The locks that the node holds are no substitute: they cover its directories too.

**Cost.** A node that is stopped with its warden holds up whoever needs any of its locks for up to `absence_timeout`, where it did for a lease. In a dead mount with a starved setter, calls wait as long before they fail.
An append waits up to a heartbeat longer for a paused follower. Each mount has one more connection, and its warden two more threads. The protocol is 11.

**Not mended.** Each has a trial that is expected to fail.

| Trial | Why |
|---|---|
| `suspended-and-cut-off` | Here the old argument holds: the leader gets the very same packets as from a machine without power, which is none. To wait for the one is to wait for the other |
| `suspended-for-too-long` | With every store and a server in reach, every call must end. A warden may stay stopped for ever, so some bound must pass the locks on. An operator who prefers to wait can raise `absence_timeout` |
| `suspended-through-a-failover` | A warden learns of the next leader from its node, and must run to connect |
| `mapping-with-no-warden` | Only a holder of the mount's connection can drop its pages, and none is left. They stay for as long as the program likes, so no wait would do |

**Tests.** The trials `suspended-mapping` and `multiplied-mapping`, and `e2e/posix/wardens.py`. All failed before, except the one that shows that a machine which answers nothing isn't waited for.
