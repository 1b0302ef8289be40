# F147: a request for 65 locks stopped one node after another

**Found by** an independent record of clients under faults, twice in two runs of one seed.

**How it showed.** Just after a mount was fenced, a healthy node connected to the leader every 70 ms, and never got a lease. The next node did the same, through later failovers, until they were killed.

**Cause.** A node takes over a closed node's orphans, 128 in a transaction, and locks a key for each. One grant mostly covers them all.
While a [stopped node's stand-in](H623-a-stopped-node-holds-up-a-failover.md) has those keys, each is granted alone. A transaction that keeps waiting asks again for all the locks that it has used, so the request grew by one each time.
A server hangs up on more than 64. The node sent it again on each new connection, and the leader gave the orphans to the next node.

**Fix.** Node and server share the limit, and a node asks for no more.

**Wrong guesses.** That a wish didn't cover its range, or that a listing gave names out of order. Two more records, with the request in the log, didn't show it. A script that was written from the code did.

**Tests.** `many-orphans-beside-a-stopped-node`.

**Cost.** None. A node of 0.2.0 can still do it under a server of this release, until it is restarted on this one.
