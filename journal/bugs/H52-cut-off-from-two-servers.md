# H52: nodes that reached only one server of three hung, and were fenced

**How it showed.** An independent tester of the cluster's core found it. The leader stepped aside. The standby that won was cut off from the nodes too, kept the lead, and fenced them all.

**Cause.** Only one leader in a row could step aside, so that nodes which are really dead get fenced.

**Fix.** The journal counts those turns. A successor that has heard no node at all steps aside too, until each server that it knows of has led. A server that has lately had its turn leaves a vacant lead to the others for `leader_timeout`.

An independent tester found that the hang remained if the nodes' server was cut off from the other two, since a leader knows only of the servers that are helping it.
So such a successor now steps aside unless it has had its own turn in this round. The others go first, so the lead comes back to it only if there is nobody else.

**Tests.** `nodes_that_reach_only_one_server_of_three_come_to_be_led_by_it` and the test after it in `sim/failover.rs`, and the trial `nodes-and-one-server-cut-off`.

**Cost.** When every node is dead, each server steps aside once before they are fenced. The flag in the checkpoint is now a count. By reading, once the lead has come round it stays, even if a cut moves to it afterwards.

**A leader with no members** missed nobody, and so never stepped aside. Now a node that has had no answer for a lease *knocks* on the first disk. A leader with no members asks for knocks, and steps aside if nobody has joined a lease after one (`server/members/knocks.rs`).
That doesn't count turns, since there is nobody to fence. So nodes that were fenced after the lead had come round find their server too. The trial is `first-node-cut-off-from-the-leader`.
While a node reaches the store but no server at all, and there are no members, the lead changes about every ten seconds.
