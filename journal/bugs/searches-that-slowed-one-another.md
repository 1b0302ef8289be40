# Searches that slowed one another, and then the leader

**How we knew.** On separate machines, 1,000 nodes with 500 searches a second collapsed for 90 s, with two false failovers. In the second in which 555 chunks waited, a search went from 0.2 s to 4.
The leader was then asked for 29,000 views, and burnt five cores while the standby sat idle.

**The causes, by reading.**

1. Above 500 waiting chunks, *every* search built every missing filter, and kept none until all of its own were done. Slow searches overlapped more, and so grew slower.
2. A node whose call took half a lease went to the leader, and stayed for 28 s. The leader had no filters at all.
3. Nothing bounded what searches could take of the leader.

**The fix.** One search builds each filter, and the others wait for it. A leader that has chosen standbys works on three calls at a time. A call that waits there is also given to the next standby that its node reaches.
A node avoids standbys only after repeated failures.

Refusing searches in place of queueing them would bound the wait too, but callers retry at once. More standbys by load weren't built: each must fetch the commits of the others' nodes.

**Tests.** In `sim/followers.rs`, thirty searches at once build 40 filters for 40 chunks, and a leader begins three of a lost standby's thirty searches. The second fails with the bound planted out. The first wasn't run on the old code,
and **the collapse itself wasn't reproduced on one machine.**

**What it costs.** After a failover, and until a standby is ready, searches queue for those three places.
