# U9: a firewall before a warden's port leaves mapped pages stale (open)

**How it shows.** A review of the documents suspected it. We dropped packets to a warden's port, stopped it with its node, and killed the leader. Another node overwrote a file, and the first node's mapping kept the old bytes.

**A wrong guess.** With no failover the mapping was right. Only a new leader needs that port.

**Cause.** To that leader, a port that drops packets looks like a machine without power, as in [K7](W23-no-time-limits.md#what-is-the-platforms). But here the machine is up, and nothing had warned of the firewall.

**Fix.** None was tried. The servers could try the port when a node joins, and refuse the node or its mappings. A fixed port would let an operator open it.

**Test.** The trial `warden-behind-a-firewall` is expected to fail. Stale ACLs, and a `sendfile` that stops at an old end, weren't tried.
