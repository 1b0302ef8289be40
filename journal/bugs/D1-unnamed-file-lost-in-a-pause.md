# D1: a paused mount lost its synced files that had no name

**Found by** a review of the code.

**How it showed.** After a pause of 85 s, reading an open, unlinked file gave `ESTALE`.

**Cause.** Such files were kept for `absence_timeout` from the node's last word, though its warden could still be heard.

**Fix.** That time starts again with each call of the warden, which goes on calling for as long as the mount lasts (`server/members/away.rs`).
It still runs out for a machine that is cut off or suspended, for a program that links the library, and after a failover. Those can't be told from a machine that has gone for good, whose files would keep their space until an eviction.

**Test.** The trial `unnamed-file-lost-in-an-absence`.

**Cost.** Files that a paused mount has lately used give no space back until it returns, ends or is evicted.
