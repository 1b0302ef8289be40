# H171: a truncation waits behind a store that lacks space (open on a user's mount)

**How it shows.** An independent tester found it. The volume is full, and a node has deleted a file that can't be freed yet. A store to a mapped hole there waits for that space. Another node's truncation of the mapped file, far beyond that byte, takes two leases. It then succeeds, and nothing was lost or stale.

**Cause.** The fault keeps its page locked while it waits. The node's look gives the kernel the new size, and the kernel then drops all pages, and waits for that one. The truncation waited for the look, and later calls for the lock that the look keeps.

**Fix.** If a look is slow while pages are being read, the node makes a second. That finds the size in, and ends at once (`node/locks/notices.rs`).
And a look keeps no lock once its stack shows that it has done its clearing (`fuse/clearers.rs`). The truncation now takes 0.1 s.

**What is left.** Only root can read that stack. On a user's mount the truncation returns, but the lock stays for a lease, and holds the next call up. It stays since to let it go early would bring [H210](H210-fault-beside-an-overdue-look.md) about.

**Test.** The trial `truncation-beside-a-store-that-lacks-space` fails without the fix. `users-truncation-beside-a-store-that-lacks-space` is expected to fail.

**Cost.** One more look, where the first has taken 50 ms.
