# The lease is in the volume

## The problem

Each server had its own `lease` setting, and a new leader waited its own before it fenced a node. A trial gave the leader 30 s and its
successor 3.5 s, paused a node, and overwrote a file. The node woke within its long lease, and read the old data. The simulation could not
have seen it, since all its processes shared one set of settings.

There was a second way in. A node that greets the successor keeps what is left of its old lease, and so does its kernel. So it isn't only the
nodes that miss a failover that must be waited for.

## The options

We chose by argument, and built only the last.

1. **Fix the lease at `mkfs`, and refuse a server that differs.** Then nobody can ever change it.
2. **Keep the lease in the volume, and change it by a command.** A shorter one must still wait out the longer, so this needs all of the next option.
   It adds a command, and makes `lease` a setting that servers ignore.
3. **Have each node say what lease it has.** The node that matters is paused, and says nothing.
4. **Keep a bound in the volume: no running lease is longer than this.** A leader gives leases of its own setting. If that is above the bound, it
   journals a new bound before it welcomes anybody. If it is below, it treats every node that it inherited as having a lease of the bound from the takeover, and
   journals the lower bound once that has passed.

With the fourth, an operator changes the lease like any other setting, by handing the lead to a server that has the new one.

## The other settings

`journal_bytes` was in the label already. Pages, inodes and lists say their own sizes, so their settings bind only whoever writes them. `rest_time` is backed by
checksums, and `leader_timeout` by the disk's fences. `kernel_cache_time` is cut to the lease. One more could cost a mount, though not an answer: a node
whose `heartbeat` was longer than the leader's lease. A node now beats at least eight times in the leader's lease.

To check that reading, half of the simulation's seeds give each server and node one of eight sets of settings, drawn again at each start. No other disagreement
failed in 3,000 seeds.

## Would it notice?

Three bugs were planted in a copy. The figures are failures in seeds 0 to 999.

| The bug | Leases of 0.8 to 3.5 s | A third of the other leases five times as long | And a node that sleeps through a handover | Scenarios of `sim/leases.rs` that fail |
|---|---|---|---|---|
| A leader waits only its own lease, as before | 0 | 1 | 2 | 2 |
| It doesn't raise the bound | 0 | 1 | 1 | 3 |
| It lowers the bound at once | 0 | not run | 0 | 2 |

We had expected that drawing different settings would be enough, and it found nothing. Presumably the failover and the short lease together
outlast most of the long one. Even now the seeds are a weak check of this, and the scenarios are the strong one.

## What it costs

After a change to a shorter lease, a node that dies is waited for until the old lease has passed once. That holds after a crash of everything too: a cluster
that ran with a lease of an hour, and lost a node, grants no lock for an hour, whatever it is restarted with. The leader can't tell that the node isn't paused.
