# A leader that lacks a store

## The problem

Standbys watched the leader's beat on the first disk alone. A leader that was cut off from the second went on beating, and could merge nothing and fence
nobody. With real processes and two healthy standbys, nobody had taken over when the test gave up after 60 s.

The leader can't tell whether it is cut off or the store is down. If the store is down, a new leader is no use.

## The options

1. **The leader resigns when a store is silent.** With the store down, servers would take turns for ever. A note in the journal, as for stepping aside, would
   allow one turn, which may go to a standby that is cut off too.
2. **The leader beats only if every disk answers.** It is the least code. But leases wait for beats, so any store's absence would stop all cached reads, and
   drop all mapped pages.
3. **The standby decides.** The leader beats on every disk, on the first apart from the others. A standby's look counts only when every disk has answered it, and
   it takes over when any beat has stood still for long enough.

We built only the third. A store that is down stops the looks, so there is no election at all, and a standby that is itself cut off never bids.

- Other disks get twice `leader_timeout`, since the leader may be slower than a standby to dial a store that is back.
- Standbys follow the signposts to added disks, but keep those apart, since a crash may yet undo a signpost. With that left out, two scenarios fail.
- A bid fails if the first disk's beat has moved since the look, and searches make the leader beat without a pause. So a leader that lacks a disk beats only at its
  regular pace. That rests on argument: in the simulation, where all links are alike, bids got through without it.

The same test, from starting the cluster to stopping it, now takes 5 s. In the simulation, 100 s without any one of three stores starts no election and fences nobody.

## What it costs

While a store is away, a search takes up to 125 ms longer, and a dead leader isn't replaced. Its successor couldn't have loaded the state anyway. When the store
is back there may be one needless failover.

## Could elections be quicker?

A leader's loss of power stalled syncs for 3.5 s [on separate machines](038-round-trips-and-wake-ups.md#paced-runs-and-a-lost-leader), and the aim is 2 s. We paused the leader under
24 library nodes at 60,000 files a second, with two stores, on one machine of 32 cores whose load average was 50 to 140. The builds had assertions on, and were run alternately.

| `leader_timeout` | Longest sync in each run | Leaders deposed falsely |
|---|---|---|
| 1,500 ms | 1.64, 1.72, 1.69 s | 0 |
| 750 ms | 0.90, 0.94, 2.08 s | 0 |
| 375 ms | 0.64, 0.61, 0.66 s | 0 |

We can't explain the 2.08 s; the load was at its highest. Nor was anybody deposed in 15 s of 48 unpaced nodes without real-time priority, at either shorter timeout.

The default stays at 1.5 s all the same. The timeout is under half of the 3.5 s, so no value of it would meet the aim there. And loopback shows none of what the slack is for:
two lost packets in a row hold a beat up for 600 ms, a leader dials a restarted store up to 400 ms later than a standby, and on Ceph a new leader is silent while it fences.
