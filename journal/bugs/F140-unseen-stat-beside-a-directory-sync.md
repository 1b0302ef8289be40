# F140: an unseen `stat` gives `ESTALE` beside a directory's sync

**Found by** an independent test of the mount. 0.2.0 has it too.

**How it showed.** Outside the mount's PID namespace, `stat` of a file that another node had renamed gave `ESTALE`, while a program kept listing and syncing its directory.

**Cause, by reading.** A file isn't given under a new name until its old directory's lock has been seen in other hands. The `stat` held that lock shared, a sync queued for it, and our own look queued behind the sync. Both of the kernel's tries were refused.

**Fix.** It was gone before it was listed, most likely since a refused lookup now gives a stand-in (`fuse/mounted/unseen.rs`). The trial fails within 40 rounds on 0.2.0, and passed 2,700 rounds on the code that listed it.

A directory's sync now also counts as a sight of its lock, as any change there does. That can only spare refusals, but no test is known that fails without it.

**A wrong guess.** We thought that the sync itself outlasted our patience. But the first lookup of a new name waits for that sync in the kernel.

**Test.** `unseen-stat-beside-a-directory-sync`.
