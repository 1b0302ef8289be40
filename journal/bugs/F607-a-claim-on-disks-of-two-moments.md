# F607: a claim on disks of two moments said "open"

**How it showed.** It was found by an independent test of restores. `claim restore` succeeded, and no server would lead. On Ceph it had closed the running volume by then. After a sound restore, a former mount could shut an added disk that the claim hadn't named.

**Cause.** The claim dropped unnamed disks, and returned early, unjudged, if only further disks had gone back.

**Fix.** A claim first lists every disk, and puts them to the same test as a server does. Each then gets the claim, and so a new id that no former mount knows. It is refused if a leader is using an unnamed disk.

**Test.** The trials `claim-accepts-one-old-disk`, `ceph-restore-of-images-from-two-moments` and `former-mount-shuts-a-restored-volume`.

**Cost.** Every claim, `latest` too, needs all the stores running.
