# L7: a full volume couldn't delete after `add-disk` and a failover

**How it showed.** A disk of 512 MiB was added to one of 128, the volume was filled, and the leader changed. `rm` gave `ENOSPC`.

**The cause.** A leader worked the reserve out once, as it took over. The first kept that of the small volume; the next wanted five times as much, and found less than deleting must leave.
Two leaders with different `pool_bytes` could do the same.

**The fix.** The reserve follows from the accounts alone, at every use: a twelfth of the volume, from 8 to 512 MiB. So it grows with the record that adds a disk, and no setting changes it.
`pool_bytes` bounds only how much of it is kept at hand. That needed no new field.

**Tests.** The trial `added-disk-then-full`, and `filling::` in the simulation.

**The cost.** A large volume with a small `pool_bytes` now has the whole reserve. The test of the ends of 2 PiB disks therefore leaves 512 MiB of each, and not 64.
