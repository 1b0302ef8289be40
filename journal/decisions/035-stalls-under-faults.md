# Who waits when something dies

## The problem

At the peak, a lost leader may stall syncs and searches for 3 s. A lost node may stall those who need its locks for 5 s, and nobody else.
The main job could only kill the leader.

## Measuring it

It can now also pause the leader, or kill or pause a node, and it reports every step of a writer that took a second. What the lost node had
not synced is *in doubt*: any first part of a file's writing may be there, and the checker's counts may fall anywhere within that. All else is
judged as before.

At first, 240 mounts on 8 cores showed no stall at all. The benchmark's main thread had fallen so far behind that it seems to have struck
after the writing was over. The fault now has a thread of its own, and the report says when it came.

## The leader

Nothing needed changing. A standby waits 1.5 s, reads the state in 0.13 s when idle, and 240 nodes were back 0.13 s after that.
The stalls came to about 2.2 s, though one early run with a paused leader missed the aim, at 3.1 s. [performance.md](../measurements/performance.md#stalls-under-faults) has later runs.

## A node

Of 120 writers on 60 mounts, about 13 should have come upon one of the dead node's files before it was fenced. We counted 76 stalls, and 44
with a pause. Reading the lock table, we found two ways to wait for a lock that one doesn't need:

- A directory that the dead node held jointly went quiet. The next writer then had to have it alone, though jointly would have done.
- Whoever passed through a directory queued behind a `mkdir` that was waiting for the dead node.

Fencing sooner would cure both, and would lose a paused node's work for nothing. Instead the lock table is told who has missed two heartbeats
(`90bf04b`). Others are given the mode that goes with such a node's lock, and may pass a request that is stuck on it. That only changes who
is served first, so a wrong suspicion is harmless. The same kill then gave 33 stalls. These are single runs.

## What it costs

A directory stays busy, and so shows its times as "now", for as long as a silent node holds it jointly: up to a minute if nobody needs
that node's locks.

Some still wait who shouldn't. An operation that waits for the dead node keeps its locks on lower inodes meanwhile, and an `unlink` that waits
keeps the kernel's lock on its directory, for that mount.
