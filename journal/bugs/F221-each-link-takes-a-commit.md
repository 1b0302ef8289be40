# F221: each link into another directory took a commit

**How it showed.** `hard-linked-copies` makes 116,000 links, and took 171 s. In two full runs of CI it then took 750 s, and more than its limit of 900 s.

**Cause,** by reading. [F201's fix](F201-a-search-saw-moves-out-of-order.md) has such a link wait for its commit, and the leader now flushes a note for each.

**Fix.** A directory's mover now finds a silent node's links by [locks on places](../decisions/commits-in-the-order-of-calls.md#places). So only the first eight of a series wait.

**Test.** `hard-linked-copies`, unchanged. `keep_moving` in `sim/order.rs` demands that the twentieth move takes no time.

**Measured** on four cores of a crowded machine, 1,500 calls each, with a development build beside the released 0.2.0:

| | 0.2.0, two runs | Before, one run | Now, two runs |
|---|---|---|---|
| `mkdir` and `link` | 0.50 and 0.98 ms | 11.0 ms | 0.44 and 0.57 ms |
| Moving a synced file | 0.39 ms | 1.65 ms | 0.28 and 0.46 ms |
