# F941: under `shoal run`, making a reserved name ended the mount

**Found by** an independent test of `shoal run`. No release had it.

**How it showed.** A program made `.made-by-shoal-mount--smb`. The ring took the call, the node couldn't apply it, and ended with everybody's unsynced work.

**Cause.** The gateways' two names were reserved in the transaction alone. A lease left out only `.snapshots`. And the node's own check of a ring's calls knew none of the three, so a program that wrote to its ring directly could do the same with `.snapshots`.

**Fix.** The transaction, the lease and that check all read one list, `reserved_names`.

**Tests.** `run-makes-a-reserved-name`, and `each_call_that_a_lease_does_not_allow_closes_its_ring`.

**Cost.** Each lease's filter holds one more name.
