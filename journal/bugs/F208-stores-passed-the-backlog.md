# F208: stores to a shared mapping passed the backlog's hard limit

**Found by** an independent test of the core.

**How it showed.** With merging held, two nodes that stored to one page made 2,985 runs, where the limit was 150.

**Cause.** A write-back that a recall waits for must pass the limit, and nothing held back the next fault.

**Fix.** Once a node has made eight commits in a row at the limit, a file's first fault for a page that could be stored to waits until the limit is over (`State::holds_stores_back`).

**Not chosen.** Holding every such fault at the limit would stop programs that only load, since FUSE doesn't tell a load from a store.

**Test.** `mapped-stores-pass-the-backlog-limit`.

**Cost.** After those commits a load waits too, if its file is open with `O_RDWR` on that node and has no pages there.
