# H51: after the fix of W23, a copy of a running volume hung for `absence_timeout`

**How it showed.** An independent tester of the operator's tools found it. The copy's journal has the ports of the original's wardens. Its leader dialled them and waited for their word, and the first `cat` took 61 s.

**Cause.** A warden answers only once its node's lease has ended, and the original went on renewing that.

**Fix.** A warden also answers a question that is repeated, if its node has asked for a lease and got it since the question first came. Had the asker granted that lease, it would have a new question, and would ignore the answer. So this frees only a leader that the node doesn't belong to.

**Test.** The trial `copy-asks-true-wardens`.

**Cost.** None. The copy still waits if the original's mount is stopped or has no lease, or if only one of the two uses TLS. That wait ends at `absence_timeout`, or with `shoal evict` on the copy.

**Still open.** The trial `copy-asks-a-stopped-mounts-warden` shows the first of those waits, and is expected to fail.
No safe fix is known. A stopped warden says nothing, so the copy's leader sees just what the original's next leader would: the same journal, and a port that accepts. That one must wait, or [W23](W23-silent-node-keeps-pages.md) is back.
Only the disk's mark as a copy differs, and [a disk that has merely moved can have that too](L38-old-disk-of-a-copy.md). To go by it would trade this wait for a stale page.
Left to try: an original that is still *led* would be proof, since its mounts stay with it. But a volume records its first store's address only once it has an added disk, so the copy's leader wouldn't know where to look.
