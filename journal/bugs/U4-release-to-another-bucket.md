# U4: a node released files to a bucket that no other node reads

**How it showed.** A review of the code suspected it. A second mount's `s3.toml` named another bucket. Its `release` succeeded, and the file then gave `EIO` on the first node.

**Cause.** An inode names an object, but the volume didn't record the bucket.

**Options.** To compare names alone would refuse a second endpoint of the same bucket, and a bucket that has been copied. A marker object would have to be kept from `prune` and from rules of expiry, and says nothing of files that 0.2.0 released.

**First fix.** The root's inode recorded the bucket's name. A node with another name must find a released file's object in its bucket. If no file is released, its bucket becomes the recorded one.
The transaction that releases a file checks the record, so of two first releases to different buckets only one succeeds. 0.2.0 keeps the record as it is, and doesn't heed it.

**Wrong guess.** One object doesn't prove a bucket. An independent attempt to break that fix got a former bucket and a partial copy past it, and any bucket while only a snapshot had released files.
To record the last object released, and demand that, would still pass a partial copy. It would also write the root's inode in every release, and so recall it from every node.

**Fix** (`node/cold/home.rs`, `needed.rs`). The record has the name that was last released to, and the first object under it. Any other name must find every object that the volume and its snapshots need, and then replaces the record. So the former name has to pass the same test.
Before the search the record is marked, so that any release meanwhile changes it. Two names for one bucket don't search again and again: within one call, to find the other's fresh object is enough. The recorded object also shows up a new, empty bucket under the old name.

**Tests.** The trials `release-to-another-bucket`, `release-to-a-former-bucket` and `snapshot-is-left-in-the-former-bucket`. In the simulation, `of_two_buckets_only_one_has_files_at_any_time`, `a_copy_of_the_bucket_is_refused_while_it_lacks_any_object` and `two_names_for_one_bucket_release_side_by_side`.

**Cost.** Each release makes one more request. The first, and each under another name than the last, waits for silent nodes, reads all inodes of the volume and of its oldest snapshot, and what differs in later ones, and makes a request for each object. One lost object then stops it until the files that need that are deleted.

**What no node can see.** Once a complete copy has been released to, a node that still names the former bucket can't read those files. Its own releases are refused, and its log names the missing object.
