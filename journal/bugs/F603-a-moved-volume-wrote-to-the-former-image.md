# F603: a moved volume went on writing to the former added image

**How it showed.** It was found by an independent test of restores. On Ceph both images were copied, and claimed with `latest`. The servers listed only the first, followed its signpost to the former added image, and synced there.

**Cause.** A claim closed only the former first image. Stores had the same hole.

**Fix.** If a disk is named at another address than its signpost's, the claim looks there too, and closes what it finds, unless that is the same disk or belongs to another copy. A server that then meets it is told to list the new address.

**Test.** The trials `ceph-move-goes-on-using-a-former-image` and `move-goes-on-using-a-former-store`.

**Cost.** A claim waits for a former address that doesn't answer, for 20 s at most. A former disk that it can't reach, or a founder, which has no signpost, stays open, until the first leader's notes give it away.

## Founders, and disks that the claim couldn't reach

**How it showed.** A review of the code suspected it, and the trials `move-goes-on-using-a-former-founder` and `ceph-move-goes-on-using-a-former-founder` showed it. A server that still listed the former second disk led on it.

**Fix.** Recording the founders' addresses, our first idea, would still miss a store that is down during the claim. But a copy has a boot, or on Ceph a branch, that its original never had. So the claim leaves with the first disk a note of each further disk's progress, and servers hold the disks to that until a leader has written its own. It is in the store's state, or the image's record, and 0.2.0 passes over both.

**Cost.** One more round trip when a server starts or takes the lead.

**On Ceph that note outlasted a rollback,** an independent test of the fix found, and refused images that 0.2.0 had restored from the same snapshots. The leader now removes it with each batch (`ceph-restore-by-the-last-release-is-refused`).
