# H56: `shoal down` reports a loss when it stops the nodes of an earlier build (open)

**How it showed.** An independent tester of the operator's tools found it. All was saved, but `down` said that a node couldn't save all its changes, and exited with 1.

**Cause.** `down` isn't a node's parent, and so learns from its pid file whether it has saved. Nodes of earlier builds don't say. Silence counts as a loss, since that is also what a node leaves that is killed while it stops.

**Fix.** None was tried. Taking silence for success would hide real losses. A record could say from the start that its node will tell, and `down` could then say of the others that it doesn't know.

**Test.** The trial `down-of-an-earlier-build`, which is expected to fail. A small program stands in for the earlier node.
