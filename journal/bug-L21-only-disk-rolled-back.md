# L21: a volume's only disk, rolled back while all was stopped, was served

**How it showed.** Stop a one-disk cluster, put an earlier copy of the store's directory back, and start it. It came up without a word, and without what had been synced since.

**Cause.** An old disk was given away by a running client or by another disk. Here there is neither, and servers kept nothing.

**Fix.** Each server keeps the progress that it last saw of the first disk in a small file (`cluster/seen.rs`), and doesn't start on less. The leader writes it before it acknowledges a batch, so a kill just after a sync is covered. It is made durable each second.
The file is named by the disk's id, which `--accept-rollback` changes, and by the store's address, so that a copy can be tried out beside its original. `shoal check --dir` reads it too.

**Test.** The trial `only-disk-rolled-back`: after a stop and after a crash, with the true disk back, and with the rollback accepted.

**Cost.** A server needs a directory that it can write: `--state-dir`, by default `/var/lib/shoal-server`. Restoring a backup now takes `--accept-rollback`, as the runbook always said. Each batch waits for one write to the local cache, for 100 ms at most.
A server on a new machine knows nothing, and a machine that loses power may forget its last second.

An independent check restarted the old store 60 times, which didn't get it past the note, and cut the power under syncs, which led to no false refusal. It broke the fix in two ways, both mended: [the disk from before a restore](bug-L30-disk-of-an-abandoned-past.md), and [a new address under `shoal up`](bug-L32-up-at-a-new-address.md).

**Still open.** Servers that have no note serve the old disk (`only-disk-and-new-servers`, expected to fail). In that trial nothing that is left knows of the later state. A store at a new address is not noticed either, though a note is there.
