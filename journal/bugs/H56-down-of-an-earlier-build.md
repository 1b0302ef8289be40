# H56: `shoal down` reported a loss when it stopped the nodes of an earlier build

**How it showed.** An independent tester of the operator's tools found it. All was saved, but `down` said that a node couldn't save all its changes, and exited with 1.

**Cause.** `down` isn't a node's parent, and so learns from its pid file whether it has saved. Nodes of earlier builds don't say. Silence counts as a loss, since that is also what a node leaves that is killed while it stops.

**Fix.** Such a node's record doesn't say when it began either, which tells it from one of ours. And it takes its mount away only if it has saved. So it counts as having saved if it has ended before `down` had to kill it, and its mount has gone (`cluster/down.rs`). The same goes for `shoal up` with fewer nodes.

**Test.** The trial `down-of-an-earlier-build`, in which a small program stands in for the earlier node. By hand, a real node of format 7 gave 0 when it had saved, and 1 when it had been fenced with a change unsaved.

**Cost.** None. If somebody else has unmounted such a node and it then fails while `down` runs, only its log says so, as under its own build's `down`.
