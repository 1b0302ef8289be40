# What the fixes cost

**The main job makes about half as many files by mount, and two fifths as many under `shoal run`. By library it makes as many. Search p99 has more than doubled by library, and by mount in the quieter runs.**

## Speed

    shoal bench ingest --dir D --nodes 240 --via mount|preload|library --secs 20 --json

Release builds of `7da9bc1` (before) and `739742e` (after) were run alternately, three times each, on a 32-core virtual machine that ran nothing else. Each run had a new volume and no pacing.
All 18 runs had no wrong answer, and exit code 0. Figures are medians, with the range in brackets. A ratio is of the medians, after over before.

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | mount | 59,800 (59,000 to 72,600) | 30,600 (29,900 to 33,800) | **0.51** |
| | `shoal run` | 217,000 (199,000 to 290,000) | 86,400 (77,300 to 86,500) | **0.40** |
| | library | 711,000 (524,000 to 765,000) | 751,000 (674,000 to 779,000) | 1.06, within the earlier range |
| Search p99, ms | mount | 78 (38 to 84) | 97 (91 to 105) | **1.25** |
| | `shoal run` | 196 (130 to 200) | 125 (115 to 134) | 0.63, and the ranges overlap |
| | library | 163 (151 to 234) | 407 (361 to 584) | **2.50** |
| Sync p99, ms | mount | 113 (71 to 129) | 57 (56 to 59) | 0.50 |
| | `shoal run` | 276 (198 to 336) | 84 (75 to 87) | 0.31 |
| | library | 1,392 (688 to 1,423) | 666 (663 to 1,237) | 0.48, and the ranges overlap |

The host was busier during two of the earlier build's runs, so the ratios may understate the cost. In the quiet pair, search p99 by mount went from 38 to 91 ms, and a comparison with `aaa20bc` gave 2.28 for it.
The shorter syncs come with fewer files in each, so don't count them as a gain. Earlier comparisons gave 0.53, 0.32 and 1.10 for the files with `050a63a`, and 0.53, 0.39 and 1.00 with `aaa20bc`.
The earlier build made fewer files here than [on other machines](performance.md#the-main-job-now), so compare only within this table.

Nothing was profiled, so we don't know each fix's share. Users' mounts and separate machines weren't timed. These add work:

- The kernel keeps no names or attributes, so each step of a path takes two requests (W6, W7). Each change reads `/proc` to judge its caller (S1). Every close is a request (H18).
- Each look at a caller's memory is a round trip to one more process beside the mount (S21). A user with over 512 under way waits for a turn.
- A file opened through a ring takes two requests, and each change a system call (W22). Many rings share one allowance (S12), and each keeps 4.4 MiB resident (S11).
- A search's first hits lose real-time priority and pass through more threads (S10). It has its node commit when in doubt (W1), and looks up each directory if other mounts cover part of this one (S8).
- A volume of one disk flushes once more for each batch of the journal, and one of several takes one more round trip. On Ceph each batch has one more small write (L19). A restarted store has a cold cache (L1).
- A user's mount, or one with no loop device or on Linux before 6.18, syncs each change and lends no rings, unless it has `--only-fsync-saves` (L9).
- An append to a file that another node has open for reading takes a commit (W24). So does one to a file that is open only for appending on a user's mount, or outside a node's process namespace (W20). A truncation or copy keeps a file that is open for reading for about a millisecond longer (H27).
- The first `stat` or lookup after another node has resized a file takes a thread, as does the first after an outage, or after another thread's write (L40, L91). If the file is open for reading it can take its lock too, and hold appends up for a moment (W110).
  In the top directory of a user's mount, that look can hold up a `link` or an `O_EXCL` open for 100 ms, or any change of a name by a caller that can't be seen (H191).
- Once a mapped file has had a direct read from elsewhere, each dirty page that is dropped takes a thread and an `open`, and an `mmap` can wait a lease for such a read (L13). So does a page that is written back alone just after its program has read from any disk.
- A program that has lost a direct read into a mapping can have a second sync fail, of any file (L380).
- Beside such reads from a disk, another node's read of 12 MB of dirty mapped pages took 1.4 s against 0.37, and of 47 MB on a user's mount 24 s against 4.7 (L13, H290).
- After a truncation elsewhere, a mapped file's pages may be read one at a time (H36).
- While a file on a mount is mapped through `O_RDWR`, a cached read of 4 KiB took 63 to 173 µs on a busy machine, against 12 to 22 (L13).
- A fault or a drop of a file that is open with `O_RDWR` takes a look into `/proc`. A direct read into its mapping faults in one page at a time, and can keep other nodes from the file for a lease, after which the file's sync fails (L13, L35).
- After a write-back beside such a read, other nodes wait 100 ms more for the file (W80). Until the read ends the node looks into `/proc` every 10 ms (L80).

## Formats and protocols

- **Format 7 to 8.** There are new journal records, for a checkpoint's resizing and for open files, a checkpoint's index has levels, and a volume of one disk has receipts.
  A volume of format 7 opens, and its first leader relabels it. An older build can't open it then, nor a store's directory that a server of this build has led (H231).
- **Protocol 9 to 10.** It has new notices (`Shorter`, `Moved`, `Wanted`), the room that is left (`News.room`, `Call::Room`), a bound on a merge's leaves, and new fields for joining and giving up. Upgrade all machines together.
- **Format 8 to 9, protocol 10 to 11.** The records `Away` and `StillAway` and the message `Returned` replace the lists of open files (L28).
  An inode's mode has one more bit, for a file that was executable (W19).
- **The stores' protocol, 2 to 3,** and their state have the journal's end, which also goes with each `News` (L19). A store has a `--state-dir`, and `D/stores-seen` is new (L21).
- **The stores' protocol, 3 to 4:** a store tells of a long write while it arrives (H59). A mount has a `--state-dir`, with two more connections and a local write each second (L21). `cluster.toml` has one more field, which an earlier build refuses (L36). A chunk's header has its length, at one more sector for each flush while it grows (L161).
- **With more than two disks,** a rest that is cut short waits for a note and a flush on every disk (L232).
- **The stores' protocol, 4 to 5,** has three more requests (L185, H52, H301), so upgrade stores with the rest. On Ceph the pool has one more object, `shoal.names` (L21). A leader with no members asks the first disk one more question each heartbeat (H52).
- **More sound disks are refused** where an old one would look the same: by a mount that took a copy for a move (L182, H181), by a new server where a move was rehearsed (L185, H230), and after an acceptance by an earlier build (L21).
- **A first mount from a new address** asks the volume's former ones, for up to five seconds. A machine that has mounted a copy may refuse the original until its notes are deleted (L182, L185, H181, H186, L304). A mount that keeps notes syncs one more local file in each second in which it commits (L304). Where two ids have taken turns at one address, the first to be used there is refused, even if it is the true disk (L187, H187).
- **Protocol 13** has the greeting `Working`, which keeps a node waiting while its locks are entered (H270). A node that dies meanwhile is fenced that much later.
- **A mount may watch another store's leader** for up to three seconds, where two ids of one volume are in doubt (H302, H303).
- **Ring 2 to 4,** with a new handshake and layout. The preloaded library must be of the node's build.
- **A new record, `SegmentCut`** (L4, format 9). Deleting much from a full volume can make compaction stop to cut its inputs, at two flushes for each.
- **An attribute or a link's target of more than 2 KiB is in pieces** (L60, format 9): up to 32 items, and one more round trip to read it. **`ENOSPC` can come ten seconds later** just after deletions, and middle levels and the index are then rewritten sooner (H60, protocol 11).
- **Protocol 12** has `Call::FreeSpace` (H62). On a full volume a node keeps the pages of only 24 small files that have no sector, and faults the others in again (L70).
- **On a nearly full volume, up to every other job of a shard drains its middle level,** while deletions have waited there for `merge_delay` (W331). Runs wait for that job, and leaves may be rewritten more often.
- **A search for a tag of over 128 bytes** can read one more leaf in each sorted file, whose bounds are now short (L73). On a full volume, a deletion can wait while a compaction borrows its share of the reserve, and a compaction may cut the reserve's large extents up sooner.
- **A file whose inode is longer than a sector gets `ENOSPC` sooner** where free space is in fragments (L60). Only raised `inline_` settings make one. A node turns to the reserve for a deletion without first waiting for an ordinary grant (H101).
- **A truncation or zeroing that frees nothing can give `ENOSPC`,** once there is no room for metadata either (L220).
- **A mapped small file can give `SIGBUS` on a full volume** once the tree has no room to grow, after two seconds, and one that is written back then takes a sector (L70). A shard that is stuck for space reads all its runs once in each lease (L71).
- **The index can hold a file that has no name** (L29, format 9). While it has entries for any, searches without paths and `shoal tags` read those too, and the leader doesn't match for them.
  A snapshot names each body's sorted file (W16), and nodes give back the reserve by `Call::ReturnSpace` (protocol 11).
- **Settings and files.** `kernel_cache_time` is gone and `backlog_state_bytes` is new. A server needs a writable `--state-dir`. `D/seen` and `D/lock` are new, and `cluster.toml` has one more optional field.

## Availability

What waits longer:

- A new mount answers only once the leader knows its warden, and fails after a minute without (W212). Starting a server takes up to three seconds longer while a store is silent (W250). While lookups are slow, a name that moves is followed up to 20 s later (H254). A log that stalls can lose lines (H253).
- On a full volume, `ENOSPC` comes later by the time that a store is away, or takes beyond a second to answer the leader (H310, H450).
- A `stat` beside its own node's truncation takes a look, and that truncation can wait for a notice to the kernel (W312, L430).
- `shoal up` and `restart` wait 5 s for a node that has lost its mount, and then fail. So they do in a mount namespace that lacks it (L422). No disk can be made in `/dev`, but for `/dev/shm` (L423).
- After a node has died, a call that lacks space waits for up to `absence_timeout` more, if its own node has deleted files that aren't freed yet (H65).
- Renaming or removing a directory that another node may have seen waits for all nodes. The library's writes to a file that has been executable, a truncation, an `execve`, and opening a program for writing wait for the nodes that have the file open. A silent node holds these up for its lease.
- A silent node whose machine still answers keeps all its locks until its warden is done, for `absence_timeout` at most, where it kept them for a lease (W23). After a failover or a move of the locks, nobody is granted any lock for that long. Each mount has one more connection to the leader, and its warden two more threads and a port, which the journal records.
- A node that is paused while it sets, links or makes open files for callers outside its PID namespace keeps its locks for up to `absence_timeout`, and such calls cost it a look every 5 ms (W23). A hello has one more field.
- A stopped node whose warden is killed keeps its locks for up to `absence_timeout`. That holds through a failover too, and for a killed node until its sentinel's warden is done. So does a killed node while a caller outside its PID namespace starves. A warden has one more message (W23).
- Before a new leader fences a node that didn't come back, every other node takes in the sizes of the files that it follows (W23).
- A silent node keeps its locks while a look of its own is clearing pages and can run, for `absence_timeout` at most. A fault that such a look would clear fails (L40, H210).
- Making a file longer takes a thread on each other node where a hidden program has it open for writing (H211).
- If the file is mapped there, the writer may stop waiting for that thread. A hidden write at the former end can get `EAGAIN` meanwhile (H291).
- A starved `lseek` outside a follower's PID namespace holds appends up for a minute at most, where it did for 250 ms. Each request that has to wait is listed under a mutex (W23).
- When every node is dead, each server steps aside once before they are fenced (H52). A node or leader whose data is stuck on its way to a store for about 20 s loses its lease or the lead (H53, H54).
- Pages that the kernel won't give up hold up other nodes without bound, where the mount used to end.
- On a mount that commits each change, `munmap` of a file with stores waits out an outage, and a `write` over dirty mapped pages takes a commit for each.
- While such a mount has a file mapped for writing, `syncfs` waits for its node, and those pages are dropped at each `syncfs` and each periodic write-back. Where user namespaces are forbidden, or if it began with `--ro` (L121), a user's mount stays busy for a moment after the last `munmap`, or `close` of a file that is open with `O_RDWR`, and while one is open through a bind mount (H123). So do its bind mounts, used or not. Each such `open` reads the table of mounts, and the node keeps a descriptor for each mount that it finds until no such file is open (L122, L126). Such a node has one more thread, and ends up to 20 ms later after `umount` (L9).
- Each write-back of a mapping looks into `/proc`, and waits up to a lease for the source of a direct read into its pages.
- When most nodes die at once, the others wait one more lease for their locks. After a failover, a dead node's locks come a little later.
- Deleted files that a dead node may have had open keep their space for `absence_timeout`, and after a failover that is most files (L28). `give-up` reads every inode.

What is now refused:

- **Space.** The reserve is a twelfth of the volume, from 8 to 512 MiB, and `df` leaves out what is owed. A hold of merging or compaction gives way while deletions lack space.
- **Disks.** Restoring a backup needs `--accept-rollback`, and so does an original whose copy was served by the same machines while it was stopped. After the first store moves, added disks must be named once. A copy that changes its address on its original's machine can need `--accept-rollback` (L43), as can one whose disk has been served in its original's place (L44).
- **Mapped files' attributes.** `st_blocks` counts holes that were only read through a writable mapping (W140). Setting a given mtime writes such a file's pages back, through an `open` that `inotify` shows (W141, L190).
- **Direct reads into mappings.** A file that one is filling can have more space set aside than the bound on holes, for as long as that goes on (L199). A sync or a truncation waits up to 100 ms after a read whose pages were written back during it (L194, H196).
  While a drop waits for such pages, a `close`, `read` or sync of the file waits up to 400 ms (H195). Once a file has had such a read, the node looks into `/proc` four times a second until it is closed. If it can't open the file, a write-back just after a read looks at every process's descriptors, and a sync can fail needlessly (L193, H201).
- `shoal up` draws new addresses at its first start by this build, so added disks must be named once (L36). They must be named to check a copy (W134). An original needs `--accept-rollback` after its own idle server has served an up-to-date copy (L38), or its stopped store's machine an accepted backup (L131).
- **Looks of the mount's own.** One follows a lookup of a moved directory's old name (W142), and one comes before the answer to setting an ACL that changes the mode (S144).
- **`fallocate`.** One that may extend a file gives the kernel the size first. Other nodes wait for the whole of a punch or a zeroing, if its node has the file open for reading (L146).
- **Syncs and `down`.** After a lost store, every open descriptor of the mount gets one `EIO`. `shoal down` exits with 1 where it used to warn of lost changes.
- **Commands.** `--dir` must be the caller's, and for root so must the way to it be safe from others. `mount.shoal` exits with 32 over a mount of another volume or with other options.
  A user's dead mount that can't be replaced safely must be unmounted by hand.
- **Callers outside the PID namespace.** A change to a file that another node has just renamed waits 20 to 120 ms (W3). A call on a descriptor can get `ESTALE` if it crosses another node's `chmod` or `chown`, user 0's too (S1, S24). A recall of a file that they have open takes a request more, or 10 ms (H33). Their `mknod` takes a few threads, and keeps the mount busy for a moment after (H31).
- **Calls.** An append through `io_uring` can get `EAGAIN` after another node's, if its ring has gone round meanwhile. Zeroing a range of a mapped file can get `EINTR` beside another node's truncation (H27). `readdir` gives `ENOMEM` beyond 512 MiB of listings for a user. Open files and locked ranges have a budget for each user, which all its subordinate ids share.
  A raw `stat` of a placeholder fails. A copy that shares a page with a target open for `O_RDWR` is left to the kernel's `splice`.
- **Searches.** A reply over 32 MiB is refused, where the bound was 64. A starved caller is told to retry. A node that may not trace its callers refuses those in a chroot inside the mount or in another user namespace, and if it is root's, those that are undumpable.
  A Python `Mount` must be opened again after a remount.
- **Rings.** A program that takes one of our hooks' functions from the C library by `dlsym` uses no ring (H145). A node needs its own `pagemap` in `/proc` to lend any. `shoal run` stands aside under an overlay, in a directory that the program may not list, and under a seccomp filter that it hasn't tried: in a sandbox, or with a bare `LD_PRELOAD`.
  A node without `CAP_SYS_NICE` lends them only to root and its own user, and any other copies another user's ring once (S11).
- **Names.** A look at a file waits until whoever has just removed one of its names has run (W42). An unseen root can clear a set-ID bit that another node has just set (S25). Python's `Mount` makes a `stat` for each `tag` or `remove` (L52), reads a link for each hit, and can't search once no path leads to it (W40). Making a program in a set-group-ID directory reads the caller's system call (H43).
  A query that the shell has split within its quotes needs `--query` (W127).
  A node that isn't root's refuses other users' searches unless it can read their descriptors (S8).
- **Names, again.** Paths through a directory wait, for a second at most, while that node renames one of its subdirectories (W142). A call that makes a program, and that the node can't read, gets `ESTALE` if it crosses two changes of its directory's group or set-group-ID bit (W43). A mount that commits each change searches `/proc` once before it ends (L9).
