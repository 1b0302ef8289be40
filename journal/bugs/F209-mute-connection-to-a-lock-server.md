# F209: a one-way cut from a lock server held others up

**How it showed.** A review of the code found it. The node heard recalls, and its releases never arrived.

**Cause.** Any message from the lock server counted as a sign of a working connection.

**Fix.** Only answers count, so the node pings, and gives the server up after a lease.

**Tests.** `mute-connection-to-a-lock-server`.

**Cost.** A node that only gets recalls sends a ping each quarter of a lease.
