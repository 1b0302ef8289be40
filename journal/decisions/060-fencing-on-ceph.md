# Fencing on Ceph: a record in RADOS, the blocklist, and a word from every placement group

## The problem

The bundled store is one machine, and we won't build replication into it. Ceph has that, but none of what
[the promises rest on](007-the-disk-decides.md): an atomic takeover, admissions, and a fence after which nothing can land.

## Who may write

1. **RBD's exclusive lock.** It fences well, but allows one writer, and every node writes.
2. **A generation in each object, compared by each write.** A fence would have to visit every object that the victim might touch.
3. **The blocklist.** It shuts out one client, by its address, from the whole cluster.

The third. So each handle for a node or a leader is a Ceph client of its own, and a fenced node that rejoins gets a new one.

### When is a client really shut out?

The blocklist is in the cluster's map, which spreads lazily. Ceph's own block clients add the entry and wait until *they* have the new map.
An OSD then catches up before it serves them. That is enough for one successor, but we hand a victim's space and locks to other nodes, whose maps are old.

A victim wrote from 16 threads to three OSDs, and we counted the trials in which a write *began* after the fence had returned, and was still acknowledged.
This was a short script on librados, on a busy machine, 30 trials each:

| The fence returns after | Trials with late writes | Median time |
|---|---|---|
| The entry is added, and the fencer has the new map | **13**, with up to 13 writes, up to 6 ms late | 0.62 s |
| That, and an answer from every placement group | 0 | 0.63 s |

Two other ways were not built. *Passing the map's number on with every grant*, as CephFS does, would put Ceph into our protocol. *Asking each OSD for its
newest map* takes rights that a block client hasn't got, and asks the wrong party: a request is judged by its placement group's map, which can be behind its OSD's.
A `stat` of one name in each group needs no rights, and the group can't answer it without the new map. A write that it had let in before is ahead of any later read or write of that object.
The price is that we must know how Ceph hashes names, which a test holds against `ceph osd map`, and that a fence waits while any group is down.

An entry expires after an hour by default, when a paused process could write again. Ours last ten years.

## Who leads

The lead, the admissions and the list of clients are keys of one RADOS object, and each change is one operation that compares some keys and sets others (`rbd/record.rs`).
One value, swapped whole, would have been simpler, but 240 nodes joining at once would each have had to retry against all the others and against every beat.

- **A client is listed before its first write, by an operation that compares its admission or term.** So no client can slip in between the fence and the blocklist.
- **Victims stay listed until every group has answered.** A leader that dies in a fence, or in a takeover, leaves the work to the next.
- **A deposed leader can write until the blocklist takes hold**, but can't beat, admit or fence from the moment of the swap. So its leases end as they do on a store, and
  what it still journals is read by its successor, who starts only after the fence.
- **A takeover beats while it fences.** The monitors take up to a second over a new map, and a standby waits for 1.5. A silent winner could be deposed by the next, who would be as slow.
- **Calls about the lead go through a client that is never fenced**, so that they don't share a connection with the leader's writes.

## A disk that comes back old

Ceph itself never serves a stale or empty replica. What is left is `rbd snap rollback`, a copy, and a new image under the old name. A store notices a rollback when a client
reconnects, but librbd never tells us of a reconnection. So the leader raises a count in the image four times a second, by compare-and-write, and then notes it in the record,
which no snapshot includes (`rbd/stamp.rs`). Raising it with every batch of the journal would add a round trip to every sync, to catch only a snapshot from the last quarter second before a crash.

This is stronger than the store in one way, since it works after every process has restarted. It is weaker in another: a leader whose image is rolled back *under* it goes on for up to a quarter second.

## What went wrong

- **One exit in three crashed** (18 of 60 runs of `shoal status`), because `exit` destroys what Ceph's threads are using. `rbd/exit.rs` ends the process first; then none of 100 did.
- **We expected the race in the shared suite to catch a fence that doesn't ask the groups.** It passed with that bug planted. The test that pauses an OSD with the victim's write in
  its socket does catch it. Planted with it, and caught: a client listed without its admission, a flush that doesn't wait, and no look at the stamp (that test hangs).
- **The `ceph` crate has no librbd**, so the 44 calls are declared by hand. Writing the image's objects through librados alone would have spoilt its snapshots.

## What it costs

A fence or a takeover takes up to a second more than on a store. Each mount and each takeover leaves entries in the map: 306 after ten minutes with 141 mounts and 55 leaders.
[docs/ceph.md](../../docs/ceph.md) has the rates.

## The first runs

On about `a48b0ae`, with twice the cores but sharing them with other work, 16 mounts made 27,896 to 29,582 files a second on RBD and 526 to 669 on CephFS. The whole main job made 24,928 to 28,938, with search p99 at 827 to 1,049 ms.
On a busier machine still it made as few as 5,817, with search p99 up to 22 s. These fault runs, of 12 mounts, had no wrong answer, lost nothing synced and checked clean:

| | Faults | Longest without a sync | Longest call |
|---|---|---|---|
| 600 s | 206, 26 of them to Ceph's daemons | 24 s | 34 s |
| 240 s without `--ceph`, and one OSD dead from 30 s on | 76 | 7 s | 16 s |
