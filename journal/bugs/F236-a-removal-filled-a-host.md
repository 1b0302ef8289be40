# F236: `remove-disk` wasn't refused when another disk's host lacked room

**Found by** an independent test of disks.

**How it showed.** 165 MiB had to move to a sparse disk whose host had 70. The removal took all that room and waited for good, and writers got `ENOSPC`.

**Cause.** The refusal went by the disks' nominal sizes alone.

**Fix.** The leader also counts what is on the leaving disk, and holds each other host's share of that against its room (`server/space/hosts.rs`). The leaving disk's own host is left out, since it gets back what is moved.

**Test.** `removal-fills-the-other-disks-host`.

**Cost.** Where a host is smaller than its disks, the order first reads that disk's part of the free tree.
