# L423: a disk was made in memory if its block device was missing

**How it showed.** An independent tester of the operator's tools found it. `shoal store --create` with a name in `/dev/disk/by-id` that didn't exist said that it had made the disk. The guide leads there, since it copies one configuration to every machine, and each device has another id.

**Cause.** `cli/store.rs` took whatever wasn't a block device for a directory, and `Files::create` made that wherever it was.

**Fix.** `Files::create` makes no directory's disk in `/dev`, however the path leads there. That covers `--create` and `--size`. `/dev/shm` is spared, since whoever names it wants memory.

**Cost.** None. A disk that an earlier build made in `/dev` is still served, so copy it elsewhere before its machine restarts.

**Test.** The trial `store-on-a-missing-device`, which fails without the fix.

An independent tester tried relative paths, links, `/dev/shm` and `/dev/fd`, and saw no proper place refused; only a path that climbs by `..` out of a missing directory still made a disk in `/dev`.
