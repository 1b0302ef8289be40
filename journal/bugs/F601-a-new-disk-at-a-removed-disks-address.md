# F601: swapping an added disk at the same address ended every server

**How it showed.** It was found by an independent test of adding and removing disks. After `remove-disk`, an empty disk was served at the same address and added. Every server ended, and then the mounts. And a disk that had moved to a removed disk's address was never found, if its store started late.

**Cause.** Disks were known by address. A process kept one device for each address, which remembered the former disk, so the new store refused it. And a listed address that a tombstone also had was dropped for good unless it answered first.

**Fix.** A device belongs to a signpost, which has the disk's label. A listed address that isn't waited for is kept, and is asked for its label whenever an unnamed disk is opened. Waiting for it at the start was rejected: a scrapped machine that is still listed would cost each command a timeout.

**Test.** The trials `new-disk-at-a-removed-disks-address` and `disk-moved-to-a-removed-disks-address`.

**Cost.** A removed disk that is still listed is dialled again as each added disk is opened.
