# G3: two Ceph images of one volume both took syncs

**Found by** an independent test of Ceph's shapes.

**How it showed.** A volume was moved out of a pool that had never had `rbd pool init`. `claim latest` took a copy that lacked a synced file, and the former image went on taking syncs.

**Cause.** A claim looked for the volume's line only in pools that were tagged for `rbd`. The tag is advice: RBD works without it, and in a pool that is tagged for something else.

**Fix.** A claim looks wherever an image can be: in every pool that can store keys, and in every namespace of each. It goes by the pool's type, and no longer by its erasure-code profile, and it includes an erasure-coded pool that has a cache. Pools are opened by id, so a rename or a deletion in mid-claim does no harm, and a pool counts as deleted only after the client has fetched the newest map.

**Tests.** `ceph-pool-without-its-tag-stays-open`, `ceph-claims-across-namespaces`.

**Cost.** A claim, and a server on a closed image, make two small reads of each pool and one of each namespace. They wait if any such pool is down, even one of another application. Skipping a silent pool would be this bug again. An open image reads only its own pool, as before.

## A pool that the user may not read

With the rights that the manual gives, a user reads one pool. A claim by the new pool's user skipped the former pool, with the same result, and only a sentence of the manual warned of it.
Refusing whenever some pool is unreadable would refuse every restore by such a user. So a leader now notes its cluster and pool in the image (`rbd/home.rs`), at one read and at most one write for each server process. A claim that finds the line nowhere, and may not read that pool, is refused unless it names the pool with `--without`. The pool is a witness, and that is how a lost one is named (`ceph-claim-by-a-user-of-one-pool`).

**Limits.** A copy from before a leader of this release has no such note. An image in another cluster can't be reached at all.

## The other faults of that test

| | Cause | Fix |
|---|---|---|
| G11: `claim restore` never ended once the former image's data pool was deleted | The fence asked each placement group of that pool | A deleted pool can take no write, so the blocklist is enough |
| G13: an image in a namespace was refused | The address had two parts | `rbd:POOL/NAMESPACE/IMAGE`. The record and the line are in that namespace |
| G13: `CEPH_ARGS` without a `ceph.conf` failed | A missing default file was an error | It is one only if nothing else names the monitors |
| G13: on a full pool the status blamed the servers | A leader's beat is a write, so it waits too | The status asks the monitors for the flags of the image's pools |

Namespaces had a trap. A user who is confined to one can't probe the default namespace, so a fence must probe in the image's. But Ceph hashes the namespace along with an object's name, so the same probe names would have missed about a third of the placement groups, and nothing would have said so. `a_fence_asks_every_placement_group` now holds the names against `ceph osd map` in both cases.

## G18: a trial failed by chance

`ceph-restore-in-another-pool` ran `rbd cp` on an image that was being led. A leader stamps the image's start and end four times a second, so the copy's end was sometimes later than its start, and the claim rightly refused it. Two more trials did the same, `ceph-pool-without-its-tag-stays-open` and `ceph-claim-of-disks-that-differ`. All three now stop the server for the copy, and keep their mounts. The tests in `store/ceph.rs` copy beside a leader that stamps only when told to, and are safe.

The manual said to take snapshots of a stopped volume, but said nothing of the kind for `rbd cp` and `rbd export`. It does now.
