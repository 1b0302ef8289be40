# U4: a node releases files to a bucket that no other node reads (open)

**How it shows.** A review of the code suspected it. A second mount's `s3.toml` named another bucket. Its `release` succeeded, and the file then gave `EIO` on the first node.

**Cause.** An inode names an object, but the volume doesn't record the bucket. Each node looks in its own (`node/cold/fetch.rs`).

**Fix.** None was tried. The first release could record the bucket, or leave an object there that every later one must find.

**Test.** The trial `release-to-another-bucket` is expected to fail.
