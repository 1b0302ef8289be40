# F423: `changes` called a released file written, if it was also tagged or renamed

**Found by** an independent test of the operator's tools. A backup then read each such file back from the bucket.

**Cause.** Moved data was told from written data by an unchanged `ctime`. The same held for data that left a disk.

**Options.** To go by `mtime` would miss a write whose time was set back, and a backup would keep the old contents. To compare with the bucket would let any follower download all that is released.

**Fix.** A release stores a digest of the sectors' checksums in the inode, and the comparison works out the same from the other version's spans. Spans that have only moved count as written only if `mtime` has changed. A file that is partly staged, or that 0.2.0 released, has no digest, and still counts as written once its `ctime` has moved.

**Tests.** `changes-calls-moved-data-written` and `changes-misses-a-write-before-a-release`.

**Cost.** Ten bytes in each released file's inode. 0.2.0 keeps them as they are.

**What is left** (`changes-calls-the-last-releases-move-a-write`). What 0.2.0 released has no digest, and the volume holds nothing else that follows from its contents. A partly staged file has one only of the whole, which says nothing of the part that is back, and that part may have been written. So in both cases an unwritten file and one whose `mtime` was set back look the same without the bucket. The answer stays on the side that loses nothing.
