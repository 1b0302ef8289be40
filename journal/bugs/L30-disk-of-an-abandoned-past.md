# L30: the disk from before a restore was served again

**How it showed.** A volume's only disk was restored from a backup, accepted and used. Then the disk from before the restore was put back. It was served without a word, and without what had been synced since. This is L21, by the way that L24 showed on Ceph.

**Cause.** A server's note goes by the disk's id, which accepting a rollback changes. The old id's note was still there, and the old disk had come as far as it said.

**Fix.** A server records each id that a volume's first disk has had at its address. When it starts on one, it marks the others as replaced, and a replaced disk is refused until that is accepted (`cluster/seen/places.rs`).

**Test.** The trial `only-disk-of-an-abandoned-past`, which fails without the fix.

**Cost.** After trying a backup out at the original's address, with the same servers, the original needs `--accept-rollback` too. Two empty files stay in `--state-dir` for each restore.
