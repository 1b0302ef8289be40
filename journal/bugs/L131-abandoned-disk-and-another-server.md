# L131: the disk from before a restore was served by a server that had missed the restore

**How it showed.** An independent tester of the operator's tools found it. The disk came back on the same store's machine, and was served without what had been synced since.

**Cause.** [L30](L30-disk-of-an-abandoned-past.md) was mended only for servers. The store's note of the former id stayed, and passed that disk.

**Fix.** When a leader first writes to a disk with a new id, its store marks the volume's other ids as replaced, unless they are being served (`cluster/seen/stores.rs`).

**Test.** The trial `abandoned-disk-and-another-server`.

**Cost.** An original needs `--accept-rollback` if an accepted backup was first served on its store's machine while it was stopped. A note of format 8 names no volume, and isn't marked.
