# L7: a full volume couldn't delete after `add-disk` and a failover

**How it showed.** A disk of 512 MiB was added to one of 128, the volume was filled, and the leader changed. `rm` gave `ENOSPC`.

**The cause.** A leader worked the reserve out once, as it took over. The first kept that of the small volume; the next wanted five times as much, and found less than deleting must leave.
Two leaders with different `pool_bytes` could do the same.

**The fix.** The reserve follows from the accounts alone, at every use: a twelfth of the volume, from 8 to 512 MiB. So it grows with the record that adds a disk, and no setting changes it.
`pool_bytes` bounds only how much of it is kept at hand. That needed no new field.

**Tests.** The trial `added-disk-then-full`, and `filling::` in the simulation.

**The cost.** A large volume with a small `pool_bytes` now has the whole reserve. The test of the ends of 2 PiB disks therefore leaves 512 MiB of each, and not 64.

An independent check found that the fix had made a new bug. Format 7 kept only a quarter of `pool_bytes` as its reserve. So a volume of 1 GiB that was filled with `pool_bytes=32MiB` had less free than deleting must now leave, and `rm` gave `ENOSPC`.
Deleting's last share now reaches down by that smaller reserve. With the default `pool_bytes` the two are the same. The test is `a_volume_that_kept_only_a_small_pools_reserve_can_delete_but_not_add` in `server/space/budget.rs`.
By hand, that volume from the old build can now be emptied and refilled, and so can one with 3,000 small tagged files.
