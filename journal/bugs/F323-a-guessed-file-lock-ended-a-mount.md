# F323: a file lock that a paused mount didn't hold ended it, and its list never shrank

**Found by** a review of [H623's fix](H623-a-stopped-node-holds-up-a-failover.md), and shown by an independent test of locks.

**How it showed.** A mount was paused across a failover. Another node locked a file that it had never opened, and it lost its unsynced work.
And a mount that had once read a few hundred files, and since then one every few seconds, held up every file when it was stopped with its warden.

**Causes.** A new leader took the mount to hold a lock on each file in its list, and closed it for any of those. The list names neighbours too.
It was cut back only after two leases in which nothing at all was opened.

| Option for the locks | Verdict |
|---|---|
| An exact list of locked files | A new stored list, and a flush for the first lock on each file |
| Wait until the mount is back or absent | A paused holder's lock must pass on after its lease |
| **Grant the lock, and judge the mount when it is back** | Built. Keys are forfeited in the same way |

**Fix.** Once such a mount is fenced and its kernel is cleared, others get their locks, and the leader notes the files (`server/locks/file_locks/suspect.rs`).
The mount is closed only if its hello declares a lock on one of those, and either lock is exclusive.

The list is now reviewed every two leases. It is cut back to what is kept or was asked for in that time, unless that is over 128 entries, or the journal took half a lease over lists.
Without that last rule, a walk on a slow disk would never get wide ranges, and would wait at every `open`.

**Cost.** A mount whose set of files changes writes a list every two leases. One that opens 30 to 130 new files in that time waits for the journal at up to 50 of them, where before it soon listed the whole volume.

**Tests.** `paused-reader-keeps-its-work-beside-a-file-lock` and `stopped-occasional-reader-holds-up-others` fail without the fix. `paused-node-loses-what-is-needed-after-a-failover` shows that a true holder still ends.

**A suspicion that was wrong:** that an `open` waits while merging is held, since it needs room in the journal. Checkpoints free that room, not merges, and space is kept for them.
No record is held back by the backlog. `open-while-merging-is-held` passes with and without this fix.
