# F151: a sync fails because something harmless held a dropped page (open)

**Found by** the check of the promises, in its profile `stamps`, and by an independent test of the core.

**How it shows.** A job with a limit on memory stores to one file on two nodes, and its syncs give `EIO`. Nothing is lost. The node logs "a page is still held long after it was dropped".

**Cause.** A [watch ends](L600-watches-that-end.md) by letting go of its page. Unless that frees the page, a direct read may still be filling it, so the next sync must fail.
But a dropped page stays on its group's LRU list, and by reading, reclaim holds it for a moment each time that it comes by. A pipe or a socket can hold one for any time.

**Options.** None was built.

| Option | Outcome, by argument |
|---|---|
| Look again later | The test gives up our only way to the page |
| Take the page off the list first | Only a mapping can lock a page, and a dropped one can't be mapped |
| Excuse it while memory is short, or if the machine has no pinned page | The first loses a real read silently. So does the second, since NFS's and Ceph's reads don't count as pins |
| Note the page's frame as it is dropped, and excuse it if reclaim frees that frame at once | It would do for reclaim. It takes sampled tracepoints on every processor. It also widens K6's microsecond to the time for which reclaim holds a page |

A pipe's reference looks just like that of a stalled read, so that case can't be mended.

**Tests.** `held-page-fails-a-sync` forces it with a pipe. `reclaim-fails-a-sync-of-a-shared-mapping` is a race. Both are expected to fail.
