# H52: nodes that reached only one server of three hung, and were fenced

**How it showed.** An independent tester of the cluster's core found it. The leader stepped aside. The standby that won was cut off from the nodes too, kept the lead, and fenced them all.

**Cause.** Only one leader in a row could step aside, so that nodes which are really dead get fenced.

**Fix.** The journal counts those turns. A successor that has heard no node at all steps aside too, until each server that it knows of has led. A server that has lately had its turn leaves a vacant lead to the others for `leader_timeout`.

**Test.** `nodes_that_reach_only_one_server_of_three_come_to_be_led_by_it` in `sim/failover.rs`.

**Cost.** When every node is dead, a volume with three servers changes its leader once more before it fences them. The flag in the checkpoint is now a count. By reading, the last server keeps the lead even if a cut moves to it afterwards, and a leader with no members never steps aside.

**Still open.** The trial `first-node-cut-off-from-the-leader` shows the latter, and is expected to fail. No fix was tried.
An independent tester found that the hang also remains if the nodes' server is cut off from the other two: a leader counts only the servers that are helping it. The count would have to come through the store. The trial `nodes-and-one-server-cut-off` is expected to fail.
