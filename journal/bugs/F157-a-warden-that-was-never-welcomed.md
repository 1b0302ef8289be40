# F157: a mount that started across a failover failed after a minute

**Found by** an independent test of the mount.

**How it showed.** `shoal mount` said that its warden hadn't reached the leader in a minute, though the cluster was well. 0.2.0 didn't show it.

**Cause,** by reading. The warden dialled its node's leader while that stood by for a moment. A standby keeps a warden's connection, but drops the message that a leader would answer with a welcome.
When it led again it had the same address, so the warden didn't dial anew.

**Fix.** A warden that no leader has ever welcomed gives up each connection after ten seconds, and dials again. Its mount isn't in use yet, so nothing rests on that connection.

**Test.** `mount-starts-across-two-failovers`, which failed in 3 runs of 7. It is a race, so it is in the soak.

**Cost.** Such a start takes ten seconds longer than another.
