# F617: `claim latest` took an old copy of an earlier release's image

**How it showed.** It was found by an independent test of the operator's tools. An image of format 9 was copied, and went on. Before this release had opened it, the claim opened the copy, which lacked a synced file.

**Cause.** A claim found former images only through the line's object, which those releases never wrote.

**Fix.** While no pool has that object, a new copy must have reached every other sound first image of the volume.

**Test.** The trial `ceph-upgrade-takes-an-old-copy-for-the-latest`.

**Cost.** A rehearsal that is further on stops the move, until the true image has been claimed.
