# N10: a replica could answer a fence

**The problem,** found by reading. A fence on Ceph asks one object of every placement group, and takes the answer as proof that the group's primary has the map with the
blocklist. Later releases of Ceph have `rados_replica_read_policy`, which sends any read to a replica. The primary could then still take a write from the victim.

**The whole kind** is anything that has another party answer in the primary's place.

| Who else could answer | Now |
|---|---|
| A replica, by `rbd_read_from_replica_policy`; librbd's cache | Were pinned already |
| A replica, by `rados_replica_read_policy` or `rados_replica_read_policy_on_objclass` | Pinned |
| librbd's persistent cache | Pinned, and refused on an image. It needs `exclusive-lock`, which was refused already |
| A cache tier, which may have more placement groups than the pool that was counted | The fence asks as many groups as the larger has |
| A replica, for a clone's parent or a snapshot | Left alone: those never change |

A value that the client sets outranks `ceph.conf`, `CEPH_ARGS` and the monitors. A release that lacks a setting answers `ENOENT`, which is taken for "off".

**What was tested.** Ceph 16.2 lacks the `rados_` settings, so the fault itself was never shown. A test with a stand-in library shows that the setting is sent, and all the other tests that a release without
it still works. The count of a cache tier's groups has only a unit test.

**The documented cephx rights** had never been run. `bench/ceph` now takes `CEPH_AUTH=cephx`, and the trial `ceph-documented-rights` reads the rights from `docs/ceph.md`, and fences a node and a leader with them.
We expected `profile rbd` to refuse the blocklist's `expire`, or the question about the pool. It allows both.
