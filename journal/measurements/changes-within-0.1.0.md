# What changed between the builds of 0.1.0

Several incompatible builds had this number. The last had format 9, protocol 12, stores' protocol 4 and ring 4.
To move from a format before 7, copy the files to a new volume with `rsync -aHAX`.

Since format 7 and protocol 9, [these bugs](../README.md#bugs) were mended, at [this cost](bug-costs.md). [Some remain](../../docs/known-issues.md).

- A killed warden's node is waited for through a failover, a move of the locks or a reset, and so is the warden that a sentinel starts. A starved caller outside the PID namespace gives a dead mount no false end, even if that is replaced at once.
- Old disks are refused in more cases: by a machine that has mounted the volume, after a move while the former store ran, after a rehearsed move, and after a restore that a server missed or that made a new image in Ceph.
- So is a store's directory that was copied only in part, and a backup from before a rollback that was accepted. On Ceph a copy's leader turns its original's mounts away. `shoal up` drops a saved setting that is now out of bounds.
- So is a backup beside a store that a move left behind, a rehearsal's copy once the true disk has taken its place, and by a mount an old disk after a move or a restore. A mistyped `shoal up --store` changes nothing.
- A snapshot at its original's path, a copy on Ceph and `shoal check` of a copy all leave the original's added disks alone. A backup isn't written to by a store whose path it takes, or by a mount that outlives the restore.
- A slow network deposes no leader (the stores' protocol is now 4). Nodes find the one server that they reach, even if it is cut off from the others. On Ceph, a node whose long packets are lost gives up its locks.
- An interrupted `add-disk` can be run again. `shoal up` and `check --dir` remember an added disk's new address. No `trim_step_spans` is too long for the journal.
- `syncfs` saves stores to mappings after `fusermount -uz`, even of a mount that was moved or remounted, or of a bind mount whose original turned read-only, and beside a lease on the mapped file. `shoal down` reports no loss for a node of an earlier build that has saved.
- A flush waits for every write that was dropped, even one that an earlier flush overtook.
- `FALLOC_FL_ZERO_RANGE` shows no new size before it has zeroed the range.
- No descriptor that a user sends, and no path across its FUSE server, can keep a node from ending. No user can have a ring's pages moved under the node. One user's slow memory can't use up a node's descriptors.
- Long attributes and links need no long free extents, so they can't stop a full volume's merges. A write just after a deletion waits for its space.
- A write-back never takes in bytes from a direct read's source. Pages wait for such a read instead, and the file's sync fails if they can't.
- Mapped pages don't go stale when a warden is killed with its node, or while that is stopped. On root's mounts `syncfs` saves stores after `umount -l` too.
- Nor does a mount hang when its warden is killed while stuck. A mapping waits for the space of what was deleted, and no call waits for that without end.
- That holds beside a file lease, and for a program whose first thread has ended.
- Stores to a mapping count in `st_blocks` at once, so `tar --sparse` packs them. They don't replace an mtime that is set after them.
- A `stat` that is held up in the kernel can't turn appended bytes into zeros. A truncation doesn't starve beside another node's appends.
- A renamed directory no longer stays lost to `getcwd` after a lookup of its old name. An ACL that is set through an overlay holds. In `shoal search`, a tag in quotes means the same beside a bare `and`, and a quote in one argument never closes in another.
- Under `shoal run`, functions that `ctypes` finds in the C library work, an ignored `SIGPIPE` stays ignored, and a program with AddressSanitizer starts.
- A direct read into a mapping outlasts another `mmap`. If one is lost, a sync says so even after a `close`, and not otherwise. `SEEK_HOLE` beside a truncation stalls no file.
- Setting an mtime loses no direct read into a mapping. A write-back breaks no write lease. On a user's mount, removing or renaming a file that another node has resized doesn't wait.
- One long direct read can fill a sparse mapping, and a truncation after it fails no sync. On a user's mount, an mtime set by descriptor stays though the thread that stored has ended.
- Growing a mapped file no longer clears bytes that were put in the new room meanwhile, nor does making a hole clear another node's. `posix_fallocate` doesn't stall beside another node's truncation.
- Several threads can read directly into one mapping. A sync fails if such a read's page was written back and then dropped. The node touches no page for it, so no mtime changes.
- A node that may not trace its callers shows no covered file through a descriptor from another mount namespace. A killed search doesn't keep its mount busy.
- Outside a mount's PID namespace, `mknod` makes regular files, so `tar --xattrs` works, and user 0 gains no capability by racing another node's `chown`.
- Such callers keep no set-ID bit by racing another node, and don't make their node slow to stop.
- `link` doesn't fail beside the removal of another name, nor `open` beside a `rename` and `chmod` elsewhere. A script can be run as soon as its writer under `shoal run` has exited.
- In Python, a second `close` has the first one's outcome, and a worker's exit saves its `Node`. A `Mount`'s absolute paths follow its directory, and so does a large file's name.
- A spawned worker's exit handlers still have its `Node`. A `Mount`'s search gives no path that a mount has covered, and holds nothing open once it is over.
- A new program keeps its set-group-ID bit beside another node's change to its directory, if its caller can be seen. A directory that is being replaced never seems to be missing.
- A `Mount` refuses changes on another file system, and calls that its `close` overtakes. Fractions, numeric enumerations and NumPy's months and years are stored so that ranges find them.
- A store to a mapping that can't be written back fails a sync of every open descriptor. `shoal down` exits with 1 if a node that it stops loses changes.
- Where `syncfs` goes unheard, `munmap` waits until its stores are committed, also during a recall or an outage. A user's killed node no longer hangs its mount.
- Truncating a file that is mapped or being sent no longer stalls. `FIONREAD` counts no append that a dead node lost, and follows truncations on a user's mount.
- `shoal search DIR 'a=1 or b=2' and c=3` keeps the part in quotes whole.
- Bytes that are appended to a mapped file no longer become zeros after another node's truncation.
- Nor do they if the file is mapped anew each time. A `stat`, tag, link or rename beside truncations no longer stalls a file for a lease.
- Copying into or zeroing a file that is being truncated and sent no longer stalls for a lease.
- A mapped log that several nodes append to no longer hangs for good after an outage on a busy machine.
- A write with `RWF_NOAPPEND` through `io_uring` isn't taken for a plain write of the same bytes to another file.
- An append gets no `EINTR` when its node stands still just after a late renewal of its lease.
- Appends through `io_uring` are made after another node's, and appends wait out a paused node, however many logs are open. A hidden caller's `RWF_NOAPPEND` doesn't append after another node's append.
- `syncfs` saves stores to mappings on every mount. A direct read from elsewhere into a shared mapping is far less often lost.
- A store that starts again believes nothing in its host's cache, so one failed flush no longer ruins the volume later.
- A full volume can delete a file with any number of tags, and while merging is held. Nodes give back what they haven't used of the reserve.
- A full volume that format 7 left unable to delete can be emptied, even if its compaction had stopped half way.
- So can one that it left with no space for any merge, and [slowly](../../docs/known-issues.md) one with a backlog of long tags.
- Stores to small mapped files leave a full volume's reserve alone, however many are mapped first, and reading them through `O_RDONLY` goes on.
- A call that lacks space waits for deleted files that are kept for a dead node. `fallocate` waits for the space of deleted attributes and tags.
- `shoal up` exits with 1 if a node that it stops loses changes. Absurdly large settings are refused.
- A search no longer takes a block of the index that was reused twice for a damaged one.
- A sector whose first write has failed reads as empty, where ext4 would give `EIO` until it is mounted again.
- A store survives the loss of any one sector of its own records. An older build can't open a directory that this one has used.
- `shoal up`, `down`, `ps`, `restart` and `check` refuse a directory that [another user controls](../../docs/security.md#who-might-attack-and-what-stops-them). Pid files have mode 600.
- A lock ends with its last `close`, however many files are closed at once. A new file always takes `fcntl` locks, and each user has a budget of locked ranges.
- The kernel no longer caches names or attributes, and the setting `kernel_cache_time` is gone: take it out of any configuration. Mounts are slower for it.
- A mount that `sync` and `syncfs` can't reach [commits each change](../../docs/differences.md#syncing), unless it is given `--only-fsync-saves`.
- `shoal mount` has `--ro`, `--nosuid`, `--nodev` and `--noexec`, which hold for every copy. `mount -t shoal` fails if another mount is at its place.
- A dead mount is [replaced](../../docs/getting-started.md) without uncovering a directory that can be written. A user's needs user namespaces for that.
- Changes are judged as they are made: a race with another node can no longer leave a set-ID bit, delete another's file in a sticky directory, or let two renames of one name succeed.
- Searches are exact beside their own node's commits and fences, beside very deep trees, and in `shoal tags`. Under a backlog they are answered or refused, and no user's can stall a mount.
- Python's `Mount` keeps to the directory that it opened. `Node` follows each path afresh, and gives no `ESTALE` for a name that is being replaced.
- `shoal run` keeps a program's locks, stands aside under an overlay and in a directory that can't be listed, and works on small stacks, at the limit on open files and with glibc 2.31.
- Under `shoal run` a lock outlasts a placeholder's swap however it was taken, and no directory's permissions can keep an open file from being used. The ring's version is 4.
- The preloaded library stands aside under any seccomp filter that `shoal run` hasn't tried, so none kills a program for its calls.
- A user has one set of budgets on a mount, however many ids it has, and at most 262,144 files and directories open.
- Callers' memory is read by a process beside the mount, `shoal peeker`, so no user can leave a node stuck in the kernel. Nor can one hold up the lending of rings.
- A node takes no ring in which a program can have begun to gather huge pages.
- A volume whose last batch, or whole journal, is wiped is refused rather than served short, on Ceph too. On one disk that costs each sync one more flush.
- The mounts, servers and commands of a copy of a volume no longer reach the original's leader.
- Once a volume's first store has moved, or is a copy, its added disks must be named once. A copy could ruin its original.
- A store notes how far its disk has come, in a `--state-dir` of its own, and servers notice an old disk at a new address. Try a copy out beside its running original, or on other machines.
- A copy and its original are both served if they have different keys or one machine has both stores. After an upgrade, start the one that is further on first.
- `shoal up` knows a snapshot of its directory for a copy, and other commands refuse a copy until `up` has run. An old disk of a copy is refused at any address.
- A backup that was tried out is still known for old at any other address. A `cluster.toml` that names `kernel_cache_time` can be used.
- An old disk is refused after its volume has moved away and back. A server starts however far its added disks are, and `shoal up` serves a copy that has other keys.
- `shoal check` through running stores reads the notes too, and has `--state-dir`. `shoal give-up` spares a block that reads right again, and says so.
- Neither a server that starts before the stores' move is recorded, nor a copy of a running volume, waits in vain.
- Each server gets a turn to lead nodes that are cut off. A node or a leader whose data doesn't get through to a store gives way.
- The added disks of a volume of format 7 must be named once, at the upgrade. A deleted file's space returns once its damaged page reads right.
- Purging the package removes only the notes from `/var/lib/shoal-store` and `/var/lib/shoal-server`.
- A last batch that has left no trace on the disk is missed by any store, server or node that knew of it. Stores must be upgraded with the rest.
- A server notes how far it has seen the disks, in `--state-dir`, and refuses a volume that was rolled back while all was stopped until `shoal store --accept-rollback`.
- `shoal give-up` also lists the files beneath a lost directory, and takes nothing that it didn't list.
- A machine whose clock says 1970 is no longer locked out.
- An evicted mount exits with 77 even if it was stalled, and a node that is evicted while joining stays out.
- On Ceph no sync is acknowledged after a rollback, a snapshot that an earlier rollback left behind is refused, and nodes exit rather than wait.
- Copies and punches beside a shared mapping lose no store, nor do reads into one from the same mount.
- A node that is fenced, and is back within `absence_timeout`, keeps its open files that have no name, even through a failover. Meanwhile the space of files that it may have open doesn't return.
- Outages, thousands of threads, a backlog, a large `read_ahead_kb` and readers of the lowest priority no longer hang or end a mount that has mapped pages.
- Other nodes [wait for a warden](../../docs/differences.md#mappings) that is stopped, busy or may not lend priority, so mapped pages and ends of files don't go stale there. Each warden connects to the leader, and listens for the next.
- An open file's end is right on other nodes though its writer and the leader die together.
- A seek to the end never finds a former size, and a truncation waits for the nodes that have the file open. An `O_APPEND` write through `io_uring` can get `EAGAIN`.
- A search shows nothing that another mount covers, whatever is renamed. [For callers that have such mounts](../../docs/security.md#searches) it is slower.
- A volume that is full of tags, names or small files can be emptied. `df` leaves out the space that the backlog will need, and the reserve no longer depends on `pool_bytes`.
- A long merge backlog no longer crashes the leader or fills the journal for good. Writers are slowed by a new limit, `backlog_state_bytes`.
- Deleting a large file no longer stops writers or a failover while its space is discarded.
- The leader finds and mends a damaged page of the free tree by itself.
- An append no longer gets `EINTR` after an outage of the servers or stores.
- A user who holds too many files or directories open is the only one refused. Each mount has one more small process, its [sentinel](../../docs/getting-started.md).
- `getcwd` and `..` follow another node's rename of a directory, which now waits for every node that may have it.
- A program that is running on one node can't be overwritten from another (`ETXTBSY`), whatever its mode, nor by the library or under `shoal run`.
- `getcwd` fails in a directory that another node has removed. `rmdir` waits for the other nodes, as a directory's `rename` does.
- Callers outside a mount's PID namespace no longer slip past a `chmod` or a sticky bit, or win a `rename` that another node has won. Exchanges no longer give `ESTALE` when several nodes make them.
- `shoal down` exits with 1 if a node couldn't write a mapped page back, and warns of a node that couldn't sync.
- After a restore has been served, the disk from before it is refused until `shoal store --accept-rollback`.
- `shoal up --store` names the added disks of a volume whose directory was copied or whose port is taken.
- A leader that takes over near the end of an outage gives the nodes the same time to return as its predecessor would have.

Since format 6 and protocol 8:

- Rot in the journal's last batch is [told from a torn write](../../docs/internals/damage.md#the-journals-last-batch). A store with one old or missing file doesn't start.
- Free space is used [however it is scattered](../../docs/internals/posix.md#space), and a full volume loses no store to a mapping.
- Several races that showed an old size, mode or name are mended. [Some remain](../../docs/known-issues.md).
- An append now holds up the file's readers until every kernel has its size.
- A `seekdir` that can't be exact fails.
- `shoal tag set` and `rm` [work in bulk](../../docs/search.md).
- Standbys answer searches when the leader is busy. They can also [grant the locks](../../docs/internals/architecture.md#spreading-the-locks), which is off by default.
- A standby that answers searches takes over sooner, and thousands of nodes can join at once.
- `find`, and reading NetCDF files, are faster on what another node wrote.
- New keys are P-256. Old ones still work, but connect more slowly.
