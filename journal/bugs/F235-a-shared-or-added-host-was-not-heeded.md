# F235: a host that stores shared, or that had just been added, was filled

**Found by** an independent test of [F210's fix](F210-a-full-host-stopped-the-cluster.md).

**How it showed.** Two disks of 260 MiB lay on one file system of 400. One `dd` stopped both stores. So it did with a disk that had just been added on a small one.

**Cause.** A store spoke of its host only once its own disk could outgrow that, and until one did, the leader asked every 4 s.

**Fix.** Each store says which file system it is on, what is free there, and what its disk may yet take. The leader adds up the disks of each host, and asks before it gives out a new disk's space (`server/space/hosts.rs`).

Asking more often was weighed. It leaves a gap whenever the disks exceed their host by less than is written between two questions.

**Tests.** `stores-that-share-a-host-fill-it`, `added-disk-fills-its-host`.

**Cost.** None to speak of. Hosts are told apart by machine and device, so file systems that share a pool, as thin volumes do, are like another program to one another (F210).
