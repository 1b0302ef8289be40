# F221: each link into another directory takes a commit (open)

**How it showed.** `hard-linked-copies` makes 116,000 links, and took 171 s. In two full runs of CI it then took 750 s, and more than its limit of 900 s.

**Cause,** by reading. [F201's fix](F201-a-search-saw-moves-out-of-order.md) has such a link wait for its commit, and the leader now flushes a note for each.

**A fix** would make a directory's mover find a silent node's new links, so that `link` needn't wait.

**Test.** `hard-linked-copies` is unchanged, and is listed as a race.
