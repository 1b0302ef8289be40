# The disk decides who leads

## The problem

Exactly one server may write the journal, and a node may answer from its cache only while nobody else
can have been given its locks. Any process can be paused at any moment, for any time.

## The options

1. **Raft among the servers.** Well understood, but it elects a leader *among servers*, and what matters
   is who can write the disk. The disk would have to fence anyway, and two of three servers would have to
   be up where one would do.
2. **A lease on the disk, by clocks**, as sanlock has it. Safe only while clocks and pauses behave.
3. **A term on the disk, enforced by the disk.** Raising it shuts out the last leader's I/O at once.

## The choice

The third. Timeouts decide only *when* a standby tries; nothing durable depends on them.

- A node's lease runs from when it *asked*, and the leader answers only after a beat on the disk that
  started after the question came. So every lease of a deposed leader ends within one lease of the
  takeover, and the new leader needs no knowledge of the old one's clock. Snapshots wait for such a beat
  too, one beat serving all who wait.
- Silence is counted in looks, not in seconds. A standby that was paused, or whose disk was, hasn't seen
  the leader be silent. Likewise a leader that finds it has stood still restarts every node's silence.
- A node that can reach the server but not a disk stops renewing its lease once a recall has waited for a
  lease. Otherwise it would hold its locks for ever, unable to commit and never silent.
- A leader that hears from fewer than half its nodes steps aside once, on record, before it fences them.

## What it costs

Reading from a cache does rest on clocks: on their *rates* being within an eighth of one another. A dead
node's locks are unavailable for a lease, 3.5 s, even when its connection is seen to break, because a
broken connection doesn't prove a death. When every process dies at once and fewer nodes come back,
stepping aside adds a second lease.
