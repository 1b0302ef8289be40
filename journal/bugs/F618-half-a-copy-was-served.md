# F618: half a copy of a device or an image was served

**How it showed.** It was found by an independent test of the operator's tools. A `dd` or an `rbd cp` was cut short. The copy opened and the original was closed, and synced files gave `EIO`.

**Cause.** All that vouches for such a disk was at its start, which is copied first.

**Fix.** A sector after the disk now has a mark that the header also has. On a device it changes with each save of the state, since the target may hold an earlier copy. Reading all the volume's data at each claim was rejected, since that takes as long as the copy did.

**Test.** The trials `half-copied-device-is-served` and `ceph-claim-takes-half-a-copy`.

**Cost.** New disks are one sector smaller. It doesn't protect an image that an earlier release labelled, or a device that one filled to its end, nor against a copier that writes the end first.

## Disks of 0.2.0

**Fix.** `shoal upgrade` marks their ends. An image grows by a sector. A full device can't, so its last sector moves into the header, and 0.2.0 refuses it from then on.

**Test.** The trials `half-copied-device-of-the-last-release` and `ceph-half-a-copy-of-the-last-releases-image`, and `a_full_block_device_keeps_its_last_sector_when_it_gets_a_tail`.

**Still open:** a copy from before that command (`ceph-half-a-copy-from-before-the-upgrade`). Zeros at its end may be free space or a file's data, so only reading every block against its checksum would tell, and that would also refuse any volume with one bad sector.

We weighed that reading again as a default, since a cost in speed would be acceptable. It would have to come in `shoal claim latest`, while the volume is down, and would take hours on a large one. Worse, it can't tell half a copy from a whole one with old damage, so a sound move could be refused with no way on. Comparing the copy's end with the original's would be cheap, but works only while both are images of one Ceph cluster. Neither was built.
