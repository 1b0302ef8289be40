# L32: when `shoal up` moved its stores, the fixes of L21 and L22 went wrong

**How it showed.** `shoal up` draws a new address if a port is taken, or if its directory was copied or restored. A disk that had been rolled back was then served, since the servers' notes go by the address.
And a volume with an added disk never started again: the leader wanted that disk named, and `shoal up` had no way to name it. The second came with the fix of L22.

**Fix.** The notes [now hold at every address](L21-only-disk-rolled-back.md). `shoal up --store ADDRESS` names an added disk of an old volume. That holds for one start, or a later copy of the directory would take the disk without being told to.

**Test.** The trial `up-at-a-new-address`. Without the fix it fails at its first step; the refusal to start was seen by hand.

**Cost.** After such a move the added disks must be named once.
