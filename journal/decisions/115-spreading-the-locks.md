# Spreading the locks

## The problem
On separate machines, with 240 mounts, a bare TCP round trip took 8 to 11 ms to the leader and 2.5 ms between any other two. Most of its packets were about locks: 7,500 requests, 15,200 grants,
5,000 recalls and 5,900 releases a second, and its own reads for those, against 500 commits. With 1,000 nodes [the locks' mutex](099-what-a-thousand-nodes-wait-for.md) was the next ceiling. Neither gives way to more servers.

## The options
All but the last were weighed on paper.

| Option | |
|---|---|
| Several tables in the leader | Ends the mutex, and leaves the packets |
| Each shard's merger grants its locks | Shards split, join and move every few seconds, and each time locks would have to move |
| Move one stripe at a time, or only a dead server's | Nobody else would wait. But it needs a handover of its own, with recalls and grants in flight |
| The map in the journal | A new leader would have to reach the old lock servers, or fence them. Nodes declare their locks to it anyway |
| **One map in the leader's memory, and any change is a failover for the nodes** | Chosen. It needs no new argument for safety, and a node's part is to connect again |

What follows from that choice:

- **A node's connections stand and fall together.** It never reconnects to one lock server. It tells the leader, and keeps its session, so commits go on.
- **The leader pushes each batch,** and a node names its last commit once on each connection, before its next message. Asking the leader before each grant, as [searches do](091-standbys-answer-searches.md), would have kept its packets.
- **A grant says which commit it goes up to.** On one connection, a commit that the server's reading lacked was acknowledged behind the grant. On two it can be acknowledged before, and then the node reads for itself.
- **New inode numbers take two round trips:** the leader gives them, and their lock server grants them. A node asks ahead, so nobody waits.
- **A notice of a size asks the lock server who has the file open.** If that fails, or the sender goes meanwhile, every node is told.

## What went wrong on the way
- **Stripes alone were lopsided.** In the main job, three lock servers got 18,469, 1,947 and 1,606 requests. The shared directories had been made together, as they will be anywhere, and so were in one stripe.
  A finer stripe would cut every node's fresh inodes and wishes to pieces. Instead the map lists the directories that are busy, and deals those out one by one.
- **Two standbys took turns for ever.** The second to offer itself ended the first one's map, and was alone in the next, since the first hadn't come back yet. No seed noticed, as all calls were answered. A scenario that waits for both did.

## Measured
**It is off by default, because it hasn't been shown to pay.** It takes the packets off the leader, but there are more of them in all.

On one very busy machine: 32 library nodes, paced at 30,000 files a second for 20 s, and four servers. One run of each.

| | The leader | Spread after the first seconds |
|---|---|---|
| Requests at each lock server | | 7,973, 4,516 and 4,111 |
| A change waits so many times in a row | 1.06 | 1.95 |
| So does a read of another node's file | 1.09 | 1.86 |
| Processor time of all servers | 13.3 s | 17.4 s |

On separate machines, with five servers, one run of each. The spread build was an early one, which lacked other savings of packets that the first column had.

| | The leader | Always spread |
|---|---|---|
| Segments a second into the leader | 50,000 | 17,000 |
| Into each lock server, merging and searches included | | 30,000 to 46,000 |
| 240 mounts: a change, and a sync's p99 | 34 and 97 ms | 47 and 57 ms |
| 1,000 library nodes, files a second | 550,000 | 500,000, with merging starved |

What multiplies hasn't been measured. By reading: a path is a request at each server that it crosses; idle locks go back in one message to each server; each reads the
same runs into its own cache; and a node pinged each at every heartbeat. Now it pings only one that has been silent, and its stamps go with its releases.

## What it costs
- A path costs a round trip for each server that it crosses. Every path that a program follows from the root begins at the first server, which therefore gets only half a share of the busy directories.
- One directory is never spread, however busy.
- A move stops all new locks until every node has connected again. A node that is paused just then holds everybody up for a lease, and is fenced.
- One node that can't reach one standby keeps the locks at the leader most of the time. The leader tries again, at last every 64 leases, and each try holds up all locks for a lease.
- A lock server has another copy of the state, and a cache of pages half the size of the leader's. A state of more than 64 MiB doesn't fit a message, and the locks would then stay at the leader.
- The leader's counts of grants and recalls, and so the benchmark's `per_1000_files`, leave out the lock servers'.
