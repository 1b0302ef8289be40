# U4: a node released files to a bucket that no other node reads (partly open)

**How it showed.** A review of the code suspected it. A second mount's `s3.toml` named another bucket. Its `release` succeeded, and the file then gave `EIO` on the first node.

**Cause.** An inode names an object, but the volume didn't record the bucket.

**Options.** To compare names alone would refuse a second endpoint of the same bucket, and a bucket that has been copied. A marker object would have to be kept from `prune` and from rules of expiry, and says nothing of files that 0.2.0 released.

**Fix** (`node/cold/home.rs`). The root's inode records the bucket's name. A node with another name must find a released file's object in its bucket. If no file is released, its bucket becomes the recorded one.
The transaction that releases a file checks the record, so of two first releases to different buckets only one succeeds. 0.2.0 keeps the record as it is, and doesn't heed it.

**Tests.** The trial `release-to-another-bucket`, and `of_two_buckets_only_one_has_files_at_any_time` in the simulation.

**Cost.** A volume's first release searches all its inodes for `@offline`, and waits for silent nodes. A node with another name for the bucket searches until it finds one file, once for each mount.

**What is left.** A review of the fix found that one object doesn't prove a bucket. A former bucket or a partial copy passes, and the search doesn't look at snapshots.
The record could name the last object that was released, which every release would have to find. `release-to-a-former-bucket` is expected to fail.
