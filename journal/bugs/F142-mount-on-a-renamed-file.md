# F142: a mount on a file didn't follow another node's rename (partly open)

**Found by** an independent test of the mount.

**How it shows.** A container has `/dev/null` bound over `key`. Another node runs `mv key key.old`, and the container can read `key.old`. If its own node renames the file, the mount moves along.

**Cause.** The kernel moves a directory when it finds it under a new name. For a file it makes a second name, and the mount stays on the first.

**The constraint.** Linux tells a daemon of no mount, and a new namespace announces nothing. So no node can say in advance that it has a mount on a file, and a file's rename must not come to wait for every node that has seen the file.

| Option | Verdict |
|---|---|
| A notice and a cordon for each rename, as for directories | Rejected: two round trips to every node for each rename of a file that another has seen |
| Each node reads all tables of mounts every second, and keeps a lock on what is covered | Rejected: every idle node pays, and a cover is unprotected for its first second |
| See the `mount` call in its lookup | Rejected: it reads `/proc` for every lookup, and misses a mount through a descriptor |
| **Find out at the first lookup of either name, and replay the rename** | Built (`fuse/coherence/dentries/covered_files.rs`). The renamer does nothing |

**The fix.** The node keeps a hash of the name under which it last gave each file. A lookup that contradicts that reads the tables of mounts. If the file is covered, the node calls `rename` on its own mount, and answers that call's lookups as if nothing had moved yet. The kernel then moves the dentry, with the mounts of all namespaces.

- **The lookup can't wait for the replay,** since it may hold the directory's lock. For the new name it gets `ESTALE`, and the kernel's second try waits at a cordon. For the old name any answer but `EINTR` or `ENOMEM` has the kernel unmount the cover, even after the move, so that call gives `EINTR`, once.
- **The kernel refuses to rename a mount point of the caller's own namespace.** The replaying thread then takes a namespace of its own, and detaches everything in it.
- **Another covered file may be in the way,** as when logs are rotated, and a rename would unmount its cover. We first moved the last of such a chain first, but a cycle has no last. Each is now exchanged with the one in its way, which serves both.

**What failed.** The version that passed every orderly case lost a cover in 2 runs of 7 of `covered-files-are-shuffled`. Reading showed two races. A replay unmounted a covered file that had come back to the new name since the plan, so it now checks under the kernel's lock. And a slow lookup overwrote the record of a file that a replay had just put there, so it now compares first. It then passed 14 runs of 14. Its races differ from run to run, so it is in the soak.

**What is left.**

- A file with several names. `ln a c; rm a` and `mv a b` look alike afterwards, and to cover the wrong name would hide a file that should be readable.
- By reading: an old directory that is removed before either name is looked up; a mount on which the node can't call `rename`; a namespace in which it sees no process.
- By reading: a cover that is newer than the last reading of the tables, once a node has spent its share of time on those.
- Until either name is looked up, the table of mounts shows the old one, so a search in that namespace can list the new one.

**Tests.** `mount-on-a-renamed-file`, `mounts-on-files-that-keep-being-renamed` and `covered-files-are-shuffled`. `mount-on-a-renamed-link` is expected to fail.

**Cost.** Nothing for a rename on another node, and no message. A lookup takes two or three more uncontended mutexes and a hash, and the node keeps about 40 bytes for each file that its kernel has looked up.
A lookup of a name whose file another node has just renamed, replaced or deleted can wait while the tables are read. That gets 0.2% of the time, with bursts of 100 ms.
