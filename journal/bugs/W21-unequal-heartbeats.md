# W21: with unequal heartbeats a directory stayed busy for good

**How it showed.** The servers' `heartbeat` was 80 ms and the mounts' 250. Long after its last change, a shared directory still had a link count of 1, and its time read as now.

**Cause.** The leader takes a node for silent after two of its *own* intervals, and keeps a directory busy while a silent node holds it. Among five slower nodes one was always silent.

**Fix.** The welcome carries the leader's interval, and a node beats at least that often.

**Test.** The trial `busy-with-unequal-heartbeats`.

**Cost.** Protocol 10. A node with a longer `heartbeat` than its leader now sends more of them.
