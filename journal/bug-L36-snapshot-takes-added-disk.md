# L36: `shoal up` on a snapshot of its directory ruined the original

**How it showed.** An independent tester of the operator's tools found it. The copy had its original's inode number, as any snapshot has. It kept the original's addresses, followed the signpost to the original's added disk, and wrote there. The original was then refused for good.

**Cause.** `shoal up` knew a copy by that number alone.

**Fix.** `cluster.toml` records the directory's path too. A cluster for which either differs draws new addresses, and so must be told its added disks.

**Test.** The trial `snapshot-takes-added-disk`.

**Cost.** A cluster whose directory is renamed while it is stopped gets new addresses, and its added disks must be named once. One that format 8 last started has no path recorded until its next `shoal up`. A snapshot at the very same path is taken for the original.

**Still open.** Such a snapshot writes to the original's added disk, and the original is then refused. The trial `snapshot-at-the-same-path` is expected to fail.
A snapshot of a block device, mounted at the same path, differs in nothing that `up` can see, so no whole fix is possible. Recording the file system's id might catch other kinds; that wasn't tried.
