# F603: a moved volume went on writing to the former added image

**How it showed.** It was found by an independent test of restores. On Ceph both images were copied, and claimed with `latest`. The servers listed only the first, followed its signpost to the former added image, and synced there.

**Cause.** A claim closed only the former first image. Stores had the same hole.

**Fix.** If a disk is named at another address than its signpost's, the claim looks there too, and closes what it finds, unless that is the same disk or belongs to another copy. A server that then meets it is told to list the new address.

**Test.** The trials `ceph-move-goes-on-using-a-former-image` and `move-goes-on-using-a-former-store`.

**Cost.** A claim waits for a former address that doesn't answer, for 20 s at most. A former disk that it can't reach, or a founder, which has no signpost, stays open, until the first leader's notes give it away.
