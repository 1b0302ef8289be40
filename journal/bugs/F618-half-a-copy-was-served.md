# F618: half a copy of a device or an image was served

**How it showed.** It was found by an independent test of the operator's tools. A `dd` or an `rbd cp` was cut short. The copy opened and the original was closed, and synced files gave `EIO`.

**Cause.** All that vouches for such a disk was at its start, which is copied first.

**Fix.** A sector after the disk now has a mark that the header also has. On a device it changes with each save of the state, since the target may hold an earlier copy. Reading all the volume's data at each claim was rejected, since that takes as long as the copy did.

**Test.** The trials `half-copied-device-is-served` and `ceph-claim-takes-half-a-copy`.

**Cost.** New disks are one sector smaller. It doesn't protect an image that an earlier release labelled, or a device that one filled to its end, nor against a copier that writes the end first.

## Disks of 0.2.0

**Fix.** `shoal upgrade` marks their ends. An image grows by a sector. A full device can't, so its last sector moves into the header, and 0.2.0 refuses it from then on.

**Test.** The trials `half-copied-device-of-the-last-release` and `ceph-half-a-copy-of-the-last-releases-image`, and `a_full_block_device_keeps_its_last_sector_when_it_gets_a_tail`.

**Left open in 0.3.0:** a copy from before that command (`ceph-half-a-copy-from-before-the-upgrade`). Zeros at its end may be free space or a file's data, so only reading every block against its checksum would tell, and that would also refuse any volume with one bad sector.

We weighed that reading again as a default, since a cost in speed would be acceptable. It would have to come in `shoal claim latest`, while the volume is down, and would take hours on a large one. Worse, it can't tell half a copy from a whole one with old damage, so a sound move could be refused with no way on. Comparing the copy's end with the original's would be cheap, but works only while both are images of one Ceph cluster. Neither was built.

## Reading the volume, in 0.4.0

A loss outranks time, so the reading is now the default. It is paid only by a disk that has no mark and may be a copy (`Lineage::may_be_cut_short`). Such a copy can come to be served in three ways:

| The copy | What refuses half of one |
|---|---|
| Is claimed, as every copy of an image is | The claim runs the checker on the very disks that it would take, after its other tests and before it changes anything (`cluster/whole.rs`) |
| Is of a device that only 0.2.0 has served, and its witnesses would open it | A server reads the volume before it vouches. On damage it has the disk wait for a claim |
| Is of a full device that a later release has served, and takes its place under running servers | The store compares it with the original, which its header names |

**Other designs.**

- Going by the volume's release needed no new message. But then every claim on a volume that isn't upgraded would read it all, even one for a lost server, where nothing was copied.
- Going by the device's tail alone fails: a store of an added disk writes a tail as it starts, and so would bless half a copy by its second start. The store goes by the note of which device it is, which is written only once the disk has been led.
- Reading only the last blocks that are in use is cheap, but passes half a copy onto an earlier copy, and half a rollback.

**Old damage** still looks like half a copy. The way on is `--skip-check`, which the refusal names.

**Tests.** `ceph-half-a-copy-with-no-mark` and `half-copied-device-with-no-mark` wipe the marks, and so need no earlier release. `ceph-half-a-copy-from-before-the-upgrade` uses the true 0.2.0.

**Cost.** One check of the volume, and one of each snapshot, while it is down. A device that comes straight from 0.2.0 pays that at its first start, copied or not, on each server that starts meanwhile, since nothing tells it from its copy. A server that finds its first disk closed opens the other disks once more, for a second at most.

**Limits.** An added device is served unread if its store starts after the volume has opened, and its original is no longer attached or was last served by 0.2.0. So is a full first device under running servers, once its original has been detached.
