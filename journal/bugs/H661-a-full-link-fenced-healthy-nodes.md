# H661: a full link fenced healthy nodes

**How it showed.** A stress test offered a lone server more than its link carried. Six in ten of its packets were dropped, and nodes were fenced with no fault.

**The cause.** Only heartbeats counted as signs of life. A node that heard nothing for half a lease gave its connection up, and the next handshake didn't get through in time.

**The fix.**

- Any bytes from a node end its silence, on its session or its connection for searches. A node that lacks a store hangs up, so that it is still silent.
- A node's patience begins again with each step of a handshake.
- While many of the nodes that do get through are losing packets, silence counts against nobody (since [entry 145](../decisions/145-losses-excuse-only-their-own-node.md), that excuses only the nodes that lose them).

**Wrong guesses.** We first took only returns from gaps for congestion. The trial still failed: the first victim's lease was over before enough others had come back. TCP's count of repeats shows the trouble sooner.
We then counted the sessions that were losing much, and two runs in five failed. What a machine's own queue drops is never counted as a repeat. So a loss is now a packet that was sent and not delivered, all of a node's connections count, and the mean over the nodes decides.

**Writers slow down by themselves,** since each waits for its grants and its commits. With 24 nodes on a full link of 2 Mbit/s no lease lapsed, whether the queue held 1,000 packets or 30, of which it dropped an eighth (`overload-slows-writers-before-a-lease-lapses`).
So no rule was added for that. The trial's first version passed even with the server paused, since the benchmark logged no lapses. It now fails then. A store's full link, and a flood of searches, weren't tried for lapses. A node without a lease stops until it has one, which sheds the load.

**Test.** `full-link-fences-healthy-nodes`.

**The cost.** While the link is congested, and for three leases more, those who need the locks of a machine that has lost power wait, for up to `absence_timeout`.
