# U9: a firewall before a warden's port leaves mapped pages stale

**How it shows.** A review of the documents suspected it. We dropped packets to a warden's port, stopped it with its node, and killed the leader. Another node overwrote a file, and the first node's mapping kept the old bytes.

**A wrong guess.** With no failover the mapping was right. Only a new leader needs that port.

**Cause.** To that leader, a port that drops packets looks like a machine without power, as in [K7](W23-no-time-limits.md#what-is-the-platforms). But here the machine is up, and nothing had warned of the firewall.

**Fix.** The leader names its standbys to each warden, which keeps a connection with each. Those go outwards, as the node's own do. The standby that takes over goes on with that connection.
Trying the port when a node joins would miss a firewall that comes later, and could only refuse nodes that work well, such as those behind NAT.

At first such a connection took the place of dialling, so one that had died hid a warden whose port was open. The leader now does both.

**Tests.** `warden-behind-a-firewall`, `warden-whose-old-connections-are-dead`.

**Cost.** An idle connection from each mount to each standby. A standby now always accepts connections, and hangs up on a node that comes too early, which dials again.

**Still open.** A server that starts after the warden has stopped has no such connection (`warden-behind-a-firewall-and-a-new-server`). Nothing that it sends is answered, and nothing arrives, just as if the machine had lost power.
To wait would stop the cluster after every such loss of power, until an operator evicted the node.

**A former leader.** An independent test found that a deposed leader dropped its wardens' connections, and so didn't wait for them when it led again.
A warden's connection now belongs to the server, and is lent to each of its terms in turn (`server/members/warden_lines.rs`). The test is `warden-behind-a-firewall-and-a-former-leader`.
