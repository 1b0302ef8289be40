# L640: after an outage, a node kept a connection on which it heard but wasn't heard

**How it showed.** `e2e/leases::a_total_outage_of_thirty_seconds_costs_no_mount` failed once, on an overloaded machine. Mounts came back in steps of 2 s over 9 s.
Two were fenced, and one lost unsynced work. Those logs are gone, but runs that pass show the same steps.

**The margin.** A node may be fenced two leases and an eighth (6.4 s) after the first one's return. While most are silent, each return starts that afresh.
But then the leader steps aside, 3.4 s after it has its disks again.

**Cause.** Three things together.

1. A node counts the leader's silence in looks at the first disk. In a total outage one look takes the whole 30 s, and counts as 0.3. So it kept its connection.
2. TCP had backed off. Three seconds after the outage, `ss` showed `backoff:7` and 4.5 KB waiting on nodes' sockets, with the next try due in 20 s.
3. Where the leader had nothing under way, its direction worked at once: three of those five sockets had received something within 0.6 s. Any message ended the silence.

So each node that came back and wrote sent the others a recall or a notice, and put their reconnecting off by over 2 s. Three such steps use the margin up.
The simulation missed it, since its connections work again the moment that a cut ends.

**Wrong guesses.** The sparser heartbeats: 84bff8a7 has the same steps. The back-off in dialling stores: it is over in about a second. Load isn't needed either.

| Option | Flaw |
|---|---|
| A longer grace | The steps go on until TCP tries again, which can take as long as the outage did |
| Only answers end a silence | The count still begins after the outage, and would take about half the margin |
| `TCP_USER_TIMEOUT`, or asking the kernel what is unacknowledged | A proxy acknowledges too, and the simulation couldn't test it |
| **Give a connection up when nothing has been answered for a lease** | See the cost |

Only the last was built (`until_unheard` in `node/session.rs`). It counts during the outage. Once the first disk answers, the connection has two heartbeats' time to bring a lease.

| Seconds from the outage's end to a new connection, 12 mounts | First | Last | |
|---|---|---|---|
| Before | 2.0; 2.4 | 5.1; 7.1 | |
| Before | 3.1; 2.0 | 5.2; 5.1 | The leader stepped aside, which ended the old connections |
| Now | 0.5; 0.5; 0.5 | 1.5; 1.6; 1.8 | |

So the last node uses at most 1.3 s of the 6.4, where it used up to 4.7. These are runs of the dev build on a crowded machine.

**Test.** `sim/outages::a_node_that_hears_the_leader_but_is_not_heard_connects_again_with_time_to_spare`. Without the fix, its node's unsynced files are gone 8 s after the outage.

**Cost.** A node wakes once more in each `heartbeat`. If the first store has been away for over a lease, and the leader finds it half a second later than a node, that node says hello again needlessly.

**What is left,** by reading. A node that is cut off alone still has only its lease. And a lock server's connection can be mute in the same way after a cut that spared the leader's.
That holds others up until TCP tries again, but the node keeps its lease.
