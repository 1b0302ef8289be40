# H29: a leader that took over near the end of an outage fenced healthy nodes

**How it showed.** `nodes_that_are_all_cut_off_from_the_servers_are_not_fenced` failed under seed 3, after an unrelated change had moved the random stream. All nodes were cut off from the servers, and the leader stepped aside. One node was back a second later. The other five were fenced, with unsynced changes.

**Cause.** The grace after an outage is as long as the outage was, and a new leader measured that from its own start. A second is no outage, so it gave none. It also counted silence from its start, and not from the first node's return, which is what the promise says.

**Fix.** No silence counts against a node before the leader has heard its first one. If its predecessor stepped aside, it takes every node to have been silent for a lease already, and so gives the whole grace (`server/members/outages.rs`).

**Test.** In `sim/outages.rs`, `nor_are_they_if_the_outage_ends_just_after_the_leader_has_stepped_aside` and `nor_are_they_if_the_leader_dies_during_the_outage`. Both end the outage by the election, and not by the clock.
The first failed without the fix, before its case with a delay was added. The second wasn't run without the fix in its present form. The old test is unchanged.

**Cost.** When most nodes really die at once, the others wait one more lease (3.5 s) for their locks. After any failover, a dead node's locks come later by the time that the first node took to reconnect, and a heartbeat at most.
