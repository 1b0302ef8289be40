# 145. Losses excuse only the node that has them

**The problem.** Two independent tests broke the rule of [H661](../bugs/H661-a-full-link-fenced-healthy-nodes.md), which took the mean loss over all nodes for the leader's own, and then excused everybody.

- G4: with 8 nodes of 12 losing half their packets, 7 or 8 were fenced, and up to 3 lost their mounts.
- G20: with 3 nodes of 10 losing a quarter, a dead machine's locks were kept for 60 s in place of 4.

## The ways in which a lossy node lost its mount

| Way | What ends it |
|---|---|
| The leader stepped aside, and its successor knew of no losses | The journal lists the lossy nodes (the feature `lossy_links`). That covers a leader's death too |
| Too few nodes were lossy to make the mean 8%. One alone was never excused | Each node is judged by its own packets |
| Its lease was over before its losses had been counted, since they were counted only as its bytes arrived | Every connection is polled in each round, its warden's too. One repaired loss just as it falls silent earns six leases |
| A forfeit was under way when the leader stepped aside, which ends a node | There is no forfeit. And the leader stays if a sound node and all of its standbys still get through |
| Its link to a store backed off, so it couldn't commit for a recall, and fell silent on purpose | TCP backs off less, and the excuse lasts until `absence_timeout` |
| It didn't get a new connection through for a minute | The same, and a dial starts up to four SYNs a quarter of a second apart. If nobody needs its locks, any bytes put off its closing |

A loss counts only once it has been repaired, so a machine that has gone shows none. Lossy nodes are also left out of the rule that gives everybody a grace when most were silent and one comes back, or they would excuse a dead one in that way.

## What was tried

All runs were of the two trials, on five cores of a machine with a load of 60 to 80.

| Version | 8 of 12 lose half | A dead machine beside 3 lossy nodes |
|---|---|---|
| 0.3.0, as reported | 7 or 8 fences, up to 3 mounts lost | 60 s |
| Six leases of excuse; thin linear timeouts; staggered dials | 3 and 2 fences, no mount lost, 1 and 2 failovers | 21.3 s and 4.0 s |
| Excused until `absence_timeout`; timeouts of a second at most; a probe isn't a loss | No fence, no mount lost, no failover | 4.1 s |

**Wrong guesses.**

- We thought that six leases would outlast any stall. Nodes were silent for 28 s. Only the first six timeouts are linear, and a round trip succeeds one time in four, so the mean of the doubling ones has no bound.
  `TCP_RTO_MAX_MS` bounds each at a second, but only from Linux 6.15. The second row is about what the network does on older kernels, where the longer excuse has to do the work.
- We let congestion end when no loss had been seen for three leases. Nodes that have backed off show none, so it ended in the middle of the fault, and the leader stepped aside as if it were cut off.
- We took a connection with no timeout outstanding to have no repair under way. By the kernel's source, a tail loss probe shows in no field of `TCP_INFO`. That is the likely cause of the 21.3 s: the first probe to the dead machine counted as a repaired loss. One packet is now left out whenever any is unacknowledged.

**Not built.** Datagrams beside TCP would show life at any rate of loss. But they need another port through firewalls, and say nothing of a queue that only TCP fills.

## The cost

- Whoever needs the locks of a lossy machine that then dies waits for `absence_timeout`, as under congestion before.
- After a failover all requests for locks wait for the lossy nodes to connect, where they used to be fenced.
- A machine that dies within three rounds of a lost packet keeps its locks for six leases.
- The leader makes one `getsockopt` for each connection in each heartbeat. Before, it made up to two for each busy one.

## Lock servers (G21)

One idle node that couldn't reach a lock server stalled all others for 8 s each time that the locks were spread again. The leader now has every node dial the standbys first, while it still grants the locks itself (`server/spread/survey.rs`).
Remembering each complaint would have cost a stall for each server and each new leader, and needs a rule for forgetting. The survey has no memory, and costs one handshake for each node and standby for each map.

A path that fails while the locks are spread still costs one move, and that one standby is then lost to everybody. To serve just that node another way is left to do.

**Tests.** `sim/losses.rs`; the unit tests of `links.rs`; `lossy-majority-loses-mounts`, `lossy-nodes-keep-a-dead-nodes-locks` and `one-bad-path-keeps-moving-the-locks`. The simulation's `World::lose` delays what is lost as TCP would, but loses no acknowledgements.

## A leader that never stepped aside

`lossy-leader-steps-aside` then failed in the gate. A leader stepped aside only once some node had been silent for a lease. With TCP's back-off bounded, half of the leader's packets could be lost for 30 s without that, while a sound standby stood by.
The leader now also gives another server one try if congestion has lasted for two leases, and no node is sound.
