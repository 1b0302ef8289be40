# W240: under `shoal run`, `close` succeeded on a file that its dead node had lost

**How it showed.** An independent check of the clients found it. A program wrote a new file, the node was killed, and `close` gave 0, where the mount gives `ENOTCONN`. `cp` and `tar` go by that.

**Cause.** `close` asked only whether the node had taken the file back, which a dead node never does. It also ignored a failure to reach the mount.

**Fix.** It makes the same check of the node as every other call (`preload/descriptors.rs`). If that fails it goes to the mount, and returns the error if that is dead. The number is freed either way.

**Test.** The trial `run-close-after-a-death`, seen to fail. `nothing_is_taken_for_a_node_that_is_dead_or_past_its_lease` relied on two such closes to succeed, and now demands that they fail.

**Cost.** Such a `close` waits for a node that has no lease, as it does on the mount.
