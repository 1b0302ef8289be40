# F234: deleting, or storing to a mapping, on a full host stopped the store

**Found by** two independent tests of [F210's fix](F210-a-full-host-stopped-the-cluster.md).

**How it showed.** A volume of the default size had filled its host, and files got `ENOSPC`. Deleting every third small file, or one pass of stores over a mapped file, took the host's last bytes. The store stopped, and the cluster waited.

**Cause.** Merges, compactions and the last share of deleting were bounded only by the volume's nominal size. A merge rewrites every leaf that it touches, and the old leaves rest for seconds, or for good under a snapshot.

**Fix.** The host bounds those as well (`server/space/hosts.rs`), and jobs are sized by its reserve. Each extent that the leader lends to a job is charged to the host.
A job or a deletion that lacks room ends the rest of freed space, and waits for its discard. If no room comes, as under a snapshot, deleting gets `ENOSPC` as on any full volume. What a failed job wrote is discarded too, or each failure would leave the next less.

At first such a refusal took 400 s, since by the nominal size room always seemed to be coming.

Sizing jobs alone was weighed. Several run at once, beside writers, so each would have counted on the same room.

**Tests.** `scattered-deletions-fill-the-host`, `deleting-under-a-snapshot-fills-the-host`, `emptying-under-a-snapshot-on-a-full-host`, `mapped-stores-fill-the-host`. The simulation has no hosts.

**Cost.** If another program leaves a host under 6 MiB beyond what is granted and owed, deleting is refused until room is made there. Near a full host, long searches restart more often.
