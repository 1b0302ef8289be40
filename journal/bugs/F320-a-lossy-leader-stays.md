# F320: a leader on a lossy link no longer steps aside (open)

Found by an independent attempt to break [H661's fix](H661-a-full-link-fenced-healthy-nodes.md). It was run once.

**How it showed.** Half of the packets at the leader's port were dropped. Each node made about 57 syncs, and the worst took 40 s. Before that fix they made about 570, and the worst took 5.6 s.

**Cause,** by reading. A congested leader misses nobody (`members/mod.rs`), and loss looks like congestion.

**Why the fix stays.** H661 lost healthy nodes' work, and this costs only time.

The same test saw, once, a loop of `flock -w 0.1` wait 6.7 s for a silent node, with a lease of 1.5 s. `node/waits.rs` counts only requests that are older than half a heartbeat.
