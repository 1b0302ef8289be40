# L72: `shoal up` with fewer nodes lost changes, and exited with 0

**How it showed.** An independent tester noticed it. With the servers dead, `shoal up --nodes 1` killed the second node, which had unsynced changes. It warned, and succeeded.

**The cause.** Only `down` asked the nodes that it had stopped whether they had saved everything.

**The fix.** `up` asks too. It brings the cluster up all the same, and then exits with 1 and names the node.

**The test.** `durability::with_no_server_up_with_fewer_nodes_fails_only_if_something_was_unsaved`, which fails without the fix.

**The cost.** None.
