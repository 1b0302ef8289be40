# L160: on Ceph a copy's leader acknowledged the syncs of its original's mounts

**How it showed.** An independent tester of the operator's tools found it. The copy's server had the dead original's address. The waiting mounts resumed there, and the original never got what they synced.

**Cause.** A hello tells a copy by the boot of its first store, and an image has none.

**Fix.** It carries `Disk::history`, as in [L138](L138-ceph-copy-takes-added-image.md).

**Test.** The trial `ceph-copy-leads-true-mounts`.

**Cost.** None.
