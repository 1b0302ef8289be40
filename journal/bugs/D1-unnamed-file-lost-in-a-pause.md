# D1: a paused mount lost its synced files that had no name

**Found by** a review of the code.

**How it showed.** After a pause of 85 s, reading an open, unlinked file gave `ESTALE`.

**Cause.** Such files were kept for `absence_timeout` from the node's last word, though its warden could still be heard.

**Fix.** That time starts again with each call of the warden, which goes on calling for as long as the mount lasts (`server/members/away.rs`).
A paused node's warden knows no later leader. So the journal keeps its port while the node is away, and each leader calls it (`server/members/wardens.rs`).

**What was left, until [entry 146](../decisions/146-keeping-an-absent-nodes-files.md).** The time still ran out for a machine that is cut off or suspended, and for a program that links the library. The leader sees the same of a machine that has lost power, whose space is promised back within `absence_timeout`.
So no rule keeps both promises. Nor is it only that node's files that would stay: after a failover nobody knows which it had open, and no file that was there would be freed until an eviction.

**Tests.** `unnamed-file-lost-in-an-absence` and `unnamed-file-outlasts-a-failover`.

**Cost.** Files that a paused mount has lately used give no space back until it returns, ends or is evicted.
