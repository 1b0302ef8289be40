# H350: a new store waited for the disks of other file systems

**How it showed.** Three trials once got no cluster within 30 s, at about the same time. A trace of `shoal up` on tmpfs then showed an `fsync` of `/`.

**Cause.** A new store synced every directory above its own, since it may have made them. But it can't have made one on another file system, whose disk may be busy.

**Fix.** It syncs only those on its own (`store/medium/files.rs`).

**Test.** The trial `new-store-syncs-other-disks`.

**Those three trials** had all their files on one disk, so this wasn't their cause. `shoal up` makes about 52 syncs, one after another, and so needs 30 s if each takes 0.6 s.
No hang was found. In 97 runs all syncs were stalled for 1 to 25 s, from each step of the store's and the servers' start in turn, and the cluster was up within 2.3 s of the stall's end. On tmpfs and starved cores, the slowest of 300 runs took 3.4 s. Ceph wasn't tried.
