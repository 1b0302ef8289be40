# A silent node across a failover

## The problem

A silent node [forfeits only the locks that others need](forfeiting-locks.md). But a new leader doesn't know which it has. So the first request after a failover, for any lock, closed that node and cost it its work.
The promise had an exception for that. This was an attempt to end it.

## The options

| | Verdict |
|---|---|
| Journal each grant, or copy it to the standbys | Every grant would wait for a flush or a round trip. A lone server has no standby, and lock servers have no journal |
| Grant freely, note it, and judge the node when it is back | Grants are as wide as was wished, and paths are followed with no lock. Nearly any work would count as taken |
| **A stand-in that declares every key, and forfeits as the node would** | Built, in `server/members/stand_ins.rs` |

The stand-in overlaps what others have declared, which does no harm: they keep that, and the silent node can't have had it. Each later request is in its way, and so is noted and narrowed to what it needs.
Three things needed more:

- **File locks.** The node may hold any. A mount [lists each file that it locks or reads](../bugs/H623-a-stopped-node-holds-up-a-failover.md), so only a request for one of those closes it.
- **A busy directory's times** are added up from those who hold it jointly, which a stand-in doesn't. So nobody is given that sum while one has the directory.
- **Appends** would each be announced to a stand-in, which has every file open. They go by that list too.

## Who gets one

A stand-in costs all the others for as long as it lasts. Each new lock covers one key, nothing is read ahead, and `du`, snapshots and moves of directories wait for the node.
Most nodes that miss a failover are dead: they were on the leader's machine, or the whole cluster lost power. Each such restart would be followed by a minute of that. This was reasoned, and not measured.
So only a mount whose warden still answers, or whose machine does, gets a stand-in. That is a pause.

## What is left of the exception

- A node that is cut off, or is no mount, is closed as before. Nothing tells it from a dead one.
- A second failover closes a node whose locks were being taken, since only the first leader knew which. To journal those would cost a flush for each grant meanwhile.

The simulation has no wardens, so no seed has a stand-in.

**Tests.** `paused-node-keeps-its-work-through-a-failover`, `stopped-node-keeps-its-work-through-a-failover`, `paused-node-loses-what-is-needed-after-a-failover`.
