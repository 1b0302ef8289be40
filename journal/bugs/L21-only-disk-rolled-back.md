# L21: a volume's only disk, rolled back while all was stopped, was served

**How it showed.** Stop a one-disk cluster, put an earlier copy of the store's directory back, and start it. It came up without a word, and without what had been synced since.

**Cause.** An old disk was given away by a running client or by another disk. Here there is neither, and servers kept nothing.

**Fix.** Each server keeps the progress that it last saw of the first disk in a small file (`cluster/seen/servers.rs`), and doesn't start on less. The leader writes it before it acknowledges a batch, so a kill just after a sync is covered. It is made durable each second.
The file is named by the disk's id, which `--accept-rollback` changes. `shoal check --dir` reads it too.

A note holds at every address, and so in a copy of `shoal up`'s directory. The one exception is a copy that is first served while its original's store still answers, with all that was noted. Nothing is lost then, and the two go their own ways.

The store's machine keeps a note as well, for servers that have none (`cluster/seen/stores.rs`). At first it noted every start. But being a second behind, it passed an old disk that the servers refused, and then held that against the true one. Now it changes only once a leader has written.

**Test.** The trial `only-disk-rolled-back`: after a stop and after a crash, with the true disk back, and with the rollback accepted. Also `only-disk-at-a-new-address` and `only-disk-and-new-servers`.

**Cost.** A server needs a directory that it can write: `--state-dir`, by default `/var/lib/shoal-server`. Restoring a backup now takes `--accept-rollback`, as the runbook always said. Each batch waits for one write to the local cache, for 100 ms at most.
A store writes to `/var/lib/shoal-store`, and only warns if it can't. Its note, or one on a machine that loses power, may lack the last second.
A copy that the same machines serve while the original is stopped is taken for the volume itself, so one of the two needs `--accept-rollback`.

An independent check restarted the old store 60 times, which didn't get it past the note, and cut the power under syncs, which led to no false refusal. It broke the fix in two ways, both mended: [the disk from before a restore](L30-disk-of-an-abandoned-past.md), and [a new address under `shoal up`](L32-up-at-a-new-address.md).

Mounts keep notes too (`cluster/seen/mounts.rs`), for when the store and all servers are on new machines. A mount refuses a disk that has less, before it joins. The trial is `only-disk-and-a-known-mount`.
It costs each of root's mounts two more connections to the first store, and a small local write each second while the volume changes. A user's mount keeps none unless it is given `--state-dir`, since a home directory may be on a mount.
Such a machine refuses an older copy while the original's store is stopped, and a second older copy at the address of the first, until it is accepted.

**Still open, and no fix is possible:** the store, all servers and all mounts are on new machines (`only-disk-and-new-machines`, expected to fail). Take a second history, in which the cluster stops for good when the copy is made, and its disk then moves to those machines.
The disk and the machines are the same in both, byte for byte, and in the second the volume must be served. To ask the operator in both would be a warning, and no more.

Two narrower cases were once thought impossible too, and weren't:

- On Ceph, a server that had missed a restore served the image that it had replaced. But the pool outlasts both images. The marks of [L139](L139-ceph-image-that-a-restore-replaced.md) are now there, in `shoal.names` (`disk/rbd/names.rs`), and no longer on each server. The trial is `ceph-server-that-missed-a-restore`.
- A backup from before an acceptance that had no date passed for a later one. But this build dates every acceptance. So an unknown id with no date is refused by whoever has seen the volume since format 8. The trial is `backup-from-before-an-undated-acceptance`.
  A rollback that an earlier build accepts after that must be accepted again. A server whose notes are all of format 8 still can't tell which id came first.

An independent tester found gaps in the mounts' notes ([L182](L182-mount-after-a-move.md)), and that they can refuse an original ([H181](H181-mount-that-met-only-a-copy.md)).

A later independent check found three ways to have [a sound copy or its original refused](H38-sound-copies-refused.md), and that [a purge could remove a disk](L34-purge-removes-a-disk.md).

`backup-from-before-an-undated-acceptance` once couldn't test, because the mount's own notes refused a disk. Its subject is the server, so each of its mounts is now on a new machine.
