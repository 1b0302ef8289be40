# L36: `shoal up` on a snapshot of its directory ruined the original

**How it showed.** An independent tester of the operator's tools found it. The copy had its original's inode number, as any snapshot has. It kept the original's addresses, followed the signpost to the original's added disk, and wrote there. The original was then refused for good.

**Cause.** `shoal up` knew a copy by that number alone.

**Fix.** `cluster.toml` records the directory's path too. A cluster for which either differs draws new addresses, and so must be told its added disks.
That left a snapshot at the very same path. So it also records the inode and time of birth of `D/lock`, and what holds it (`cluster/identity.rs`): the device's lasting name, or the id of a file system that has no device.
The device's number alone would miss a snapshot that is attached in its original's place, and can change at a boot. It is used only where there is no name.
What an earlier build recorded proves nothing, so such a cluster moves once.

**Tests.** The trials `snapshot-takes-added-disk`, `snapshot-at-the-same-path`, `snapshot-of-a-device` and `snapshot-of-an-earlier-build`. They use tmpfs and loop devices; the names of other devices, Btrfs and ZFS weren't tried.

**Cost.** A cluster gets new addresses, and its added disks must be named once: if its directory is renamed while it is stopped, at its first start by this build, and if a device with no name gets another number.

**Still open, and no fix is possible:** a snapshot that has its original's device name too, as that of a whole machine has. It is the same to the last byte that `up` can read. The trial `snapshot-under-the-same-name` is expected to fail.

**Format 7** kept no notes, so its backup was served on machines that had never seen the volume (`old-disk-of-format-7`). Such a disk now stays closed until `shoal claim latest`. That costs one command in an upgrade, and the trials that upgrade such a volume by hand give it.
