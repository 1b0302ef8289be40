# Outages that hit everybody

## The problem

Twelve mounts wrote to one directory and one file, and the firewall dropped packets. These are single runs of the trials in `e2e/leases.py`.

| Outage | Nodes fenced before | Now |
|---|---|---|
| Nobody reaches the servers for 10 s | 12 | 0 |
| Nobody reaches anybody for 30 s | 1 | 0 |
| Nobody reaches the second store for 20 s | 0 | 0 |

In the first, the leader stepped aside, and its successor fenced every node for not declaring its locks, though nobody had asked for one. In the second, nodes
came back at different times, and a latecomer was fenced while the others worked.

## The options

1. **A longer lease.** Every dead node would stall others for as long as the longest outage that we want to survive.
2. **Fence only for a request.** That is needed, and now holds after a failover too. It isn't enough: the first node back makes a request, and all the others have been silent
   for the whole outage. With only this, three scenarios of `sim/outages.rs` fail.
3. **Count a lease from the request.** It is the simplest rule that survives any outage. But whoever comes upon a node that died long ago would wait a whole lease, and
   again for the next dead node. We didn't build it.
4. **Don't count silence while the leader hears nobody, or stands still itself.** Count afresh when it hears somebody.

## The choice

The second and the fourth, with two additions. Without either, a scenario fails.

- **A grace,** as long as the outage was and at most a lease, since retries back off during an outage. So after a long one, nodes have 7.4 s from the first one's return.
- **One idle node that was spared must not undo it all.** When most nodes are silent and one of them comes back, the rest get the same grace.

Whether a lease is over is judged as before, by the plain clock (`server/leases.rs`). These rules only put a fence off, so P1 and P2 don't rest on them.

Dead nodes that nobody needs now stay until `absence_timeout`, which starts again with each leader. A scenario with a lease of a minute then took too long to be rid of them, which
showed that a leader that hears nobody kept every sync waiting for a whole lease, however long. It now steps aside after 15 s at most.

## What it costs

- A node that dies in or just before an outage is fenced up to two leases after the outage, where it could have been at once. That includes a cluster's only node, restarted after a crash.
- A short pause of the leader is an outage too, and overlapping faults add up. In 100 s of `shoal bench faults` with 10 nodes and 3 stores, run side by side, the longest time without a sync
  went from 9.8 to 14.9 s, and the longest call from 15.8 to 17.0 s. Neither run had a wrong answer.
- `shoal status` says that a leader is recovering for as long as a node is missing and nobody wants a lock.

## What is left

- An outage longer than `absence_timeout` in which the leader keeps its disks still fences everybody.
- A request counts even if its own node has gone silent since, as long as the leader hears some third node.
- If all nodes lose a store that the leader still has, those that can't commit for a recall stop their heartbeats, and are fenced for the others. This was read in the code, and not run.
