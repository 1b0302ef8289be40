# H171: a truncation waits behind a store that lacks space (open)

**How it shows.** An independent tester found it. The volume is full, and a node has deleted a file that can't be freed yet. A store to a mapped hole there waits for that space. Another node's truncation of the mapped file, far beyond that byte, takes two leases. It then succeeds, and nothing was lost or stale.

**Cause,** by reading. The fault keeps its page locked while it waits, and that kernel can't take in the new size until the page is free.

**Left to try.** Nothing has been tried. The fault could be failed for a retry, but the kernel retries only once before it sends `SIGBUS`, which is worse than the wait.

**Test.** The trial `truncation-beside-a-store-that-lacks-space` is expected to fail.
