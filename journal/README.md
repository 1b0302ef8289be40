# The journal

Each entry records one decision: the problem, the options with their numbers, the wrong guesses, and the choice.
An entry tells how things stood when it was written, and a later one may overrule it. [The guides](../README.md#reading-on) say how they stand now.

## The design

- [01](decisions/001-the-main-job.md): One benchmark makes, tags, changes and searches files all at once, and checks every answer.
- [02](decisions/002-what-scoutfs-does.md): We took lessons from ScoutFS's history, and none of its code.
- [03](decisions/003-commit-order-is-version-order.md): A node commits before it gives up a write lock, so items need no version numbers.
- [06](decisions/006-operations-that-run-again.md): An operation that lacks something stops and runs again, and never waits half done.
- [07](decisions/007-the-disk-decides.md): The disk elects the leader and enforces fences; there is no consensus among servers.
- [11](decisions/011-pages.md): Pages are 16 KiB with LZ4, and one builder writes every tree.
- [77](decisions/077-the-leader-in-parts.md): The leader is made of parts, each with its own state.
- [47](decisions/047-ten-thousand-nodes-and-a-trillion-files.md): On paper: what would break first at a far larger size.

## Locks and shared directories

- [04](decisions/004-locks-on-keys.md): Locks cover ranges of keys, so nodes can share a directory.
- [05](decisions/005-busy-directories.md): A directory that many nodes write gives its time as "now", so no change is missed.
- [14](decisions/014-file-locks.md): `flock` and `fcntl` locks live in the leader's memory, and are declared again after a failover.
- [33](decisions/033-random-names-and-the-cache.md): A node keeps a Bloom filter of a directory's names after its cache has dropped them.
- [34](decisions/034-one-directory-for-all.md): For names in no order, the leader grants single names and says whether they are free.
- [72](decisions/072-a-bounded-step-for-every-lock-request.md): The table of locks is indexed by key and by holder, so each call is bounded.
- [73](decisions/073-recalls-that-wait-for-a-close.md): A node indexes its recalls by key, and parks those that wait for a `close`.
- [81](decisions/081-a-path-in-one-request.md): The leader follows a path for the library, and locks only its end.
- [82](decisions/082-a-mount-reads-its-callers-path.md): A mount reads the whole path from its caller, and asks for all its locks at once.
- [92](decisions/092-giving-back-sooner.md): Idle locks go back sooner, which saves recalls.
- [94](decisions/094-directories-that-many-nodes-share.md): What a lightly shared directory costs in requests, and how that was cut.
- [95](decisions/095-a-listing-that-reads-a-view.md): A listing of a busy directory reads a view, and locks no names.
- [96](decisions/096-names-that-are-known-in-advance.md): Names that are known in advance are asked for together.
- [115](decisions/115-spreading-the-locks.md): Standbys can grant the locks. It is off by default, since it hasn't paid.
- [117](decisions/117-fewer-packets-for-a-change.md): Locks on a path go back at once, and a change takes fewer packets.
- [118](decisions/118-the-node-reads-the-last-leaf.md): The node, not the leader, reads a cold file's leaf.
- [125](decisions/125-what-a-busy-directory-costs-a-mount.md): `ls -l` of a busy directory stays slow, so that no `stat` misses a change.

## Merging and free space

- [08](decisions/008-free-space.md): Free space is a pool in memory over a tree on the disk.
- [31](decisions/031-a-backlog-that-costs-little.md): Reads don't slow with the backlog, and writers are slowed smoothly.
- [32](decisions/032-the-middle-level.md): Scattered changes wait in a middle level, when there are enough of them.
- [48](decisions/048-space-that-was-not-reused.md): Space that has just rested always enters the pool, so that it is reused.
- [50](decisions/050-a-hundred-million-fragments.md): Space that waits to be freed counts as backlog.
- [51](decisions/051-giving-crumbs-back.md): Small free pieces that nobody wants are discarded: a relief, not a cure.
- [58](decisions/058-why-merging-grew-dearer.md): Shared directories, not retags, made merging dearer. Nothing was changed.
- [83](decisions/083-one-middle-level-or-tiers.md): One middle level stays, since tiers would cost readers too much.
- [84](decisions/084-merging-as-the-job-ages.md): The middle level keeps merging's cost for a file in bounds as a volume ages.
- [85](decisions/085-shards.md): The main tree is cut by key into shards, which any server can merge.
- [109](decisions/109-space-in-fragments.md): A page that fits no free extent is split, so scattered space can be used.
- [121](decisions/121-freed-space-waits-its-turn.md): Small freed pieces wait until their leaf of the free tree has its turn.

## Tags and searches

- [12](decisions/012-lists-of-inodes.md): A tag's inodes are Rice-coded lists in an ordinary tree.
- [40](decisions/040-compaction-that-keeps-up.md): Compaction merges whole lists, in several jobs at once.
- [41](decisions/041-measuring-the-largest-compaction.md): `shoal compact` merges the whole index, so that the largest compaction can be measured.
- [42](decisions/042-a-range-that-cannot-be-starved.md): A range search that keeps restarting tries files directly, so it always advances.
- [43](decisions/043-numbers-in-the-index.md): Numbers sort in the index by a rank in front of their text.
- [44](decisions/044-ranges-and-not.md): Ranges are read in windows of inodes, and the cheapest condition leads.
- [45](decisions/045-long-answers.md): A long answer is made faster, but stays on one thread.
- [70](decisions/070-what-a-search-means-and-shows.md): An argument is a query if it reads as one, and a caller finds only what `find` would.
- [71](decisions/071-paths-in-bounded-memory.md): A search keeps each name once, and spells paths out a few at a time.
- [79](decisions/079-a-search-in-four-round-trips.md): The server finds a search's first matches, which makes it four round trips.
- [80](decisions/080-a-digest-in-front-of-each-leaf.md): Each leaf begins with a digest of names and permissions, which is all that a search reads.
- [90](decisions/090-connections-for-searches.md): Searches have connections and threads of their own.
- [91](decisions/091-standbys-answer-searches.md): Standbys follow the leader's state, and can answer searches.
- [93](decisions/093-tagging-what-a-search-found.md): `shoal tag` makes its calls from many threads.
- [119](decisions/119-reading-ahead-of-two-tags.md): The sparsest tag of an `and` says what to read ahead.
- [120](decisions/120-searches-away-from-a-busy-leader.md): Standbys answer searches whenever the leader is busy.
- [124](decisions/124-tags-in-bulk.md): `shoal tag` hands batches to the mount, which leaves all doubtful cases to the kernel.
- [129](decisions/129-the-leaders-link.md): Packets queue at the leader. Only as many standbys answer searches as are needed, and they are spared merges.

## What the kernel caches

- [16](decisions/016-what-the-kernel-keeps-for-ever.md): Owners get notices, and a warden drops mapped pages and ACLs when a lease runs out.
- [17](decisions/017-the-end-of-an-open-file.md): An append waits until every kernel with the file open has its new size.
- [67](decisions/067-one-rule-for-mapped-pages.md): A page that could be stored to is held under the exclusive lock.
- [68](decisions/068-a-size-that-is-out-of-date.md): A write or truncation that may stand for an old end of the file is refused.
- [69](decisions/069-where-it-ends.md): Which wrong answers are Linux's own, each with a reproducer.
- [97](decisions/097-work-with-a-bound.md): What the warden must drop is bounded, and so is a merge's record.
- [98](decisions/098-no-false-end.md): A node with no lease makes its open files endless, so that no read stops early.
- [101](decisions/101-owners-and-appends-that-others-watch.md): `chown` and appends that other nodes watch take fewer round trips.
- [102](decisions/102-no-readdirplus.md): `READDIRPLUS` is left out, since it gave wrong answers.
- [106](decisions/106-no-size-is-shown-untold.md): A writer keeps its lock until every kernel has the new size.
- [107](decisions/107-an-answer-that-comes-late.md): Whatever a late answer could undo waits until its caller has run.
- [108](decisions/108-a-mode-that-the-kernel-is-seen-to-have.md): An answer with a new mode waits until the kernel is seen to have it.
- [111](decisions/111-leaving-a-drop-alone.md): The warden doesn't interfere with a drop of pages that is advancing.
- [112](decisions/112-six-small-wrong-answers.md): Placeholders, read-only mounts, unheard closes, `seekdir`, `FIONREAD` and directories' times: what was mended, and what is left.
- [113](decisions/113-a-timeout-that-starts-late.md): A timeout counts from when its caller is known to have run.
- [114](decisions/114-the-end-of-the-list.md): The last known wrong answers: which were mended, and why the others stay.

## Failures, stores and damage

- [10](decisions/010-the-store.md): The store has one task for each connection, a few large files, and a bound on what is unflushed.
- [35](decisions/035-stalls-under-faults.md): Who waits, and for how long, when a leader or a node is lost.
- [49](decisions/049-the-journals-horizon.md): A recorded horizon bounds how much of the journal a new leader reads.
- [54](decisions/054-handing-over.md): A leader that is stopped writes a checkpoint, so its successor starts quickly.
- [55](decisions/055-adding-a-disk.md): Each disk points to the next, so that every leader fences them all.
- [60](decisions/060-fencing-on-ceph.md): On Ceph, the lead is a RADOS object and a fence is the blocklist.
- [61](decisions/061-arrays-and-reservations.md): On paper: how SCSI and NVMe reservations could fence.
- [62](decisions/062-one-old-disk.md): Each batch of the journal records every store's progress, which gives an old disk away.
- [63](decisions/063-the-last-batch.md): A note of the journal's end shows that a damaged last batch was acknowledged.
- [64](decisions/064-the-lease-is-in-the-volume.md): The volume records the longest lease that may be running.
- [65](decisions/065-a-leader-that-lacks-a-store.md): A standby that reaches every disk takes over from a leader that doesn't.
- [66](decisions/066-outages-that-hit-everybody.md): Silence doesn't count against a node while the leader hears nobody.
- [75](decisions/075-damage-that-waits.md): A damaged block holds up its own keys, and only an operator gives them up.
- [110](decisions/110-rot-or-a-torn-write.md): Marks on each 512 bytes of the journal tell rot from a torn write, and a store's files vouch for one another.
- [122](decisions/122-a-shorter-failover-and-a-crowd.md): A standby takes over from the state that it follows, and thousands of nodes can join at once.

## Speed

- [30](decisions/030-the-first-bottlenecks.md): What first held the main job back at 240 nodes.
- [36](decisions/036-keeping-the-link-busy.md): Reads go ahead, and a flush goes right behind its writes.
- [37](decisions/037-comparing-fairly.md): Other file systems are measured in namespaces of their own.
- [38](decisions/038-round-trips-and-wake-ups.md): The next bottlenecks: round trips, and waking threads.
- [39](decisions/039-a-lone-caller.md): A mount polls briefly for a lone caller's next request.
- [46](decisions/046-filling-the-archive.md): A volume of billions of files is filled by library nodes, and what that showed.
- [74](decisions/074-one-job-on-many-machines.md): The main job runs on many machines, with one judge.
- [86](decisions/086-the-bottlenecks-after-shards.md): What held the main job back once merging was spread.
- [99](decisions/099-what-a-thousand-nodes-wait-for.md): With 1,000 nodes, the leader's threads and its table of locks are the limit.
- [100](decisions/100-a-cache-of-data.md): A node caches file data, and fetches around reads that keep missing.
- [103](decisions/103-the-requests-of-a-new-file.md): Why each of a new file's FUSE requests stays.
- [104](decisions/104-three-rules-for-a-ring.md): `shoal run` leaves calls in shared memory, under three rules that keep the promises.
- [105](decisions/105-what-archivers-really-call.md): The ring takes the calls that `tar`, `rsync` and `cp` really make.
- [126](decisions/126-where-a-rings-time-goes.md): Where the time goes under `shoal run`, and the little that was won.
- [127](decisions/127-fetching-ahead-of-a-walk.md): A node fetches the directories that `find` is about to list.
- [128](decisions/128-reads-that-drift-forwards.md): A node fetches ahead of short reads that move forwards, as HDF5's do.

## Testing

- [13](decisions/013-checking-in-bounded-memory.md): The checker compares sums of hashes, so its memory is bounded.
- [20](decisions/020-the-simulation.md): Our own simulator runs a whole cluster from one seed.
- [21](decisions/021-bugs-found.md): The bugs that the checks found, and their causes.
- [22](decisions/022-faults-under-load.md): Real processes under faults, judged from a record of every call, with the runs.
- [23](decisions/023-planted-bugs.md): Bugs were planted, to see that the tests can fail.
- [76](decisions/076-what-can-go-wrong-with-a-helping-server.md): How helping servers are tested, and the bugs planted there.
- [78](decisions/078-an-independent-check.md): An independent check of the promises, and what it found.
- [116](decisions/116-what-can-go-wrong-with-a-lock-server.md): How lock servers are tested, and the bugs planted there.
- [123](decisions/123-long-runs-that-say-how-they-are.md): A benchmark outlives a lost machine, and the checker reports its progress.

## Operating

- [15](decisions/015-a-cluster-with-no-supervisor.md): `shoal up` has no supervisor.
- [52](decisions/052-watching-at-no-cost.md): Counters are plain numbers, and `top` asks only the leader.
- [53](decisions/053-a-port-for-strangers.md): Metrics are plain HTTP at a fixed pace, and hold only numbers.
- [56](decisions/056-a-package-and-a-guide-that-is-run.md): A test runs the commands of the deployment guide.
- [57](decisions/057-python-at-the-librarys-speed.md): Python has `Mount` for any user, and `Node` for ingesting in bulk.

## Release 0.2.0

- [What its fixes cost the main job](measurements/cost-of-0.2.0.md)
- [A drop of mapped pages spares direct reads](decisions/careful-drop.md)
- [Ceph's libraries are loaded at run time](decisions/ceph-libraries-at-run-time.md)
- [Format 10: room for later work, and one way in from 7, 8 and 9](decisions/format-10.md)
- [One build, and one queue of tests that share nothing](decisions/one-queue-of-tests.md)
- [Mapped pages live on a hidden mount](decisions/pages-on-a-hidden-mount.md)
- [The trials of old disks, told in claims](decisions/trials-of-claims.md)
- [On Ceph the pool is the witness](decisions/witnesses-on-ceph.md)
- [Witnesses say which disk is the volume](decisions/witnesses-say-which-disk-is-the-volume.md)
- [A ring that walks no path](decisions/a-ring-that-walks-no-path.md)
- [A small directory is listed, and a user's count is still slow](decisions/a-small-directory-is-listed.md)
- [Adding up a busy directory's stamps](decisions/adding-up-stamps.md)
- [A search's first hits run at real-time priority](decisions/first-hits-at-real-time-priority.md)
- [Tags from a manifest](decisions/importing-tags.md)
- [Reading credentials late, and lending attributes](decisions/lending-attributes.md)
- [Lending the kernel directories' names](decisions/lent-names.md)
- [Searching by size, time, owner, type and name, and printing tables](decisions/search-by-attributes.md)
- [A snapshot is a checkpoint that is kept](decisions/snapshots.md)
- [The main job after lending](measurements/main-job-after-lending.md)
- [What independent checks found in the hidden mount and the witnesses](decisions/checks-of-the-redesigns.md)
- [A ring that asks](decisions/a-ring-that-asks.md)
- [A search in two round trips](decisions/a-search-in-two-round-trips.md)
- [An emulated network](decisions/an-emulated-network.md)
- [A backup applies changes in two halves that can each be repeated](decisions/backup.md)
- [Brief failures](decisions/brief-failures.md)
- [Checking a volume in use, and the scrub](decisions/checking-a-volume-in-use.md)
- [An independent check of brief failures, backups, quotas and rolling upgrades](decisions/checks-of-brief-failures-and-backups.md)
- [Changes are a walk of two snapshots, and the present is a temporary one](decisions/feed-of-changes.md)
- [A silent node forfeits locks, and stays](decisions/forfeiting-locks.md)
- [Servers take roles, and the locks are spread by default](decisions/roles-of-servers.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [Waking a busy caller on the mount's own core](decisions/steering-callers.md)
- [Syncs on busy nodes, and what didn't help](decisions/syncs-on-busy-nodes.md)
- [Telling of stamps, and watching them](decisions/telling-and-watching-stamps.md)
- [Totals ride on commits, and a tree is relabelled while it is in use](decisions/totals-and-quotas.md)
- [What changed between the builds of 0.1.0](measurements/changes-within-0.1.0.md)
- [A key for each machine](decisions/a-key-for-each-machine.md)
- [Exports by Ganesha and Samba](decisions/exports.md)
- [`chattr +i`](decisions/immutable-files.md)
- [Lingering through bursts, and why a shared file still takes three round trips](decisions/lingering-through-bursts.md)
- [Parity for pages, in place of twins](decisions/parity-for-pages.md)
- [Repairing a volume in use](decisions/repair.md)
- [Searches for old files](decisions/searches-for-old-files.md)
- [Seeing a read-only mount without a shared lock](decisions/seeing-a-read-only-mount.md)
- [Syncs and failovers on many stores](decisions/syncs-and-failovers-on-many-stores.md)
- [Brief watches, and a path's recalls together](decisions/brief-watches.md)
- [An independent check of keys, declared copies, old directories and rescued reads](decisions/checks-of-keys-copies-and-rescues.md)
- [A released file's data lies beneath its spans](decisions/cold-data-beneath-the-spans.md)
- [Falling back on the mount](decisions/falling-back-on-the-mount.md)
- [Hedged commits](decisions/hedged-commits.md)
- [Removing a disk](decisions/removing-a-disk.md)
- [Writers of one file take long turns](decisions/writers-of-one-file.md)

## Measurements

- [The whole archive](measurements/archive.md)
- [Compacting the tag index](measurements/compaction.md)
- [The main job, with roles for the servers](measurements/main-job-with-roles.md)
- [The main job on one machine, `96f414a` against `96970923`](measurements/main-job-on-one-machine.md)
- [Shoal and its peers](measurements/peers.md)
- [Performance](measurements/performance.md)
- [The main job on separate machines](measurements/separate-machines.md)
- [Size: the checker, fragments, one huge directory, the last address](measurements/size.md)
- [Earlier and longer runs of outside suites](measurements/conformance.md)
- [The main job on Ceph](measurements/ceph.md)
- [Everyday tools, at format 10](measurements/everyday-tools.md)
- [Kinds of search, on 100 million files](measurements/kinds-of-search.md)
- [Python](measurements/python.md)

## Bugs

L is lost data or a stuck volume, S a right gained, W a wrong answer, H a hang or needless error, K the kernel's own, N one of any kind that plain use met in `96f414a`, and T a test that failed by chance.
[The known issues](../docs/known-issues.md) say which are still open.

- [What the fixes cost](measurements/bug-costs.md)
- [L1](bugs/L01-failed-flush.md): one failed flush at a store later ruined the volume
- [L2](bugs/L02-checkpoint-without-room.md): the journal filled, and the volume could never be mounted again
- [L3](bugs/L03-checkpoint-index.md): under a merge backlog every leader panicked
- [L4](bugs/L04-compaction-takes-the-reserve.md): a full volume couldn't delete once a compaction had run
- [L5](bugs/L05-merged-size.md): a full volume couldn't delete, because merging had taken the reserve
- [L6](bugs/L06-merge-does-less.md): scattered deletions stopped merging, and the emptied volume stayed full
- [L7](bugs/L07-reserve-after-add-disk.md): a full volume couldn't delete after `add-disk` and a failover
- [L8](bugs/L08-bare-directory.md): replacing a dead mount lost fsynced files
- [L9](bugs/L09-unheard-syncfs.md): `syncfs`, `sync` and `umount` returned without saving
- [L10](bugs/L10-stop-drops-stores.md): stopping a node threw away stores to a mapping
- [L11](bugs/L11-copy-beside-stores.md): `copy_file_range` lost stores to other bytes of a page
- [L12](bugs/L12-punch-beside-stores.md): a write-back undid a punched hole
- [L13](bugs/L13-read-into-mapping.md): a `read` into a shared mapping lost pages
- [L14](bugs/L14-sync-after-lost-store.md): a sync succeeded after a store was lost
- [L15](bugs/L15-run-keeps-locks.md): under `shoal run` a program lost its `fcntl` locks
- [L16](bugs/L16-run-under-overlay.md): under `shoal run` an overlay on a mount was bypassed
- [L17](bugs/L17-python-after-lazy-umount.md): after `umount -l`, Python wrote to the bare directory
- [L18](bugs/L18-lost-store-header.md): one lost sector of a store's own made an intact volume unusable
- [L19](bugs/L19-wiped-last-batch.md): a wiped last batch lost a sync, and a later file with it
- [L20](bugs/L20-wiped-journal.md): a volume whose notes and journal were wiped was served empty
- [L21](bugs/L21-only-disk-rolled-back.md): a volume's only disk, rolled back while all was stopped, was served
- [L22](bugs/L22-copy-takes-added-disk.md): starting a copy of a volume ruined the original
- [L23](bugs/L23-copy-finds-true-leader.md): mounts of a copy joined the original's leader
- [L24](bugs/L24-ceph-abandoned-snapshot.md): on Ceph a rollback to an abandoned snapshot was served
- [L25](bugs/L25-give-up-list.md): `shoal give-up` listed 207 files and took 2,523
- [L26](bugs/L26-give-up-grows.md): `shoal give-up` also took keys that were found while it asked
- [L27](bugs/L27-shard-end.md): a helping server's bad `Shard::end` made every leader panic
- [L28](bugs/L28-unnamed-files-behind-a-fence.md): a node that was paused, fenced and back lost its open files that had no name
- [L29](bugs/L29-failed-unlink-keeps-the-reserve.md): a failed unlink of a file with megabytes of tags kept other nodes from deleting
- [L30](bugs/L30-disk-of-an-abandoned-past.md): the disk from before a restore was served again
- [L31](bugs/L31-renamed-over-a-mount.md): the fix of L8 unmounted a user's other mount, and still lost files over a directory that wasn't empty
- [L32](bugs/L32-up-at-a-new-address.md): when `shoal up` moved its stores, the fixes of L21 and L22 went wrong
- [L33](bugs/L33-bytes-that-were-never-read.md): the fix of L13 wrote bytes that a program had never read
- [L34](bugs/L34-purge-removes-a-disk.md): after the fix of L21, purging the package could remove a disk
- [L50](bugs/L50-close-after-an-interrupt.md): Python's `close` returned without saving, after one that was interrupted
- [L51](bugs/L51-workers-exit.md): a Python `Node` lost its last writes when a worker exited
- [L52](bugs/L52-tag-through-a-link.md): `Mount.close` didn't save a tag that a link had led to another mount
- [L53](bugs/L53-closed-before-exit-handlers.md): after the fix of L51, a spawned worker's `Node` was closed before its exit handlers
- [L35](bugs/L35-a-second-read-of-the-source.md): it could still do so, and was replaced
- [L80](bugs/L80-a-cleaned-page-goes-unheard.md): after that, a direct read was lost silently if its page was written back meanwhile
- [L81](bugs/L81-a-drop-between-two-threads.md): and two threads that read into one mapping lost a tenth of it
- [L82](bugs/L82-no-way-to-the-bell.md): `syncfs` after `umount -l` lost stores beside a file lease, or once a first thread had ended
- [L40](bugs/L40-cleared-after-an-append.md): appended bytes became zeros, after another node's truncation
- [L36](bugs/L36-snapshot-takes-added-disk.md): `shoal up` on a snapshot of its directory ruined the original (partly open)
- [L37](bugs/L37-commands-on-a-copy.md): commands that were given a copy of a cluster's directory acted on the original
- [L38](bugs/L38-old-disk-of-a-copy.md): an old disk of a volume that had once been taken for a copy was served (partly open)
- [L39](bugs/L39-give-up-a-mended-block.md): `shoal give-up` destroyed the files of a block that read right again
- [L41](bugs/L41-copy-of-format-7.md): a copy of a volume of format 7 ruined its original
- [L42](bugs/L42-space-behind-passing-damage.md): a deleted file's space didn't return if one of its pages had read wrongly for a moment
- [L43](bugs/L43-tried-backup-served.md): after the fix of H38, a backup that had been tried out was served in its original's place
- [L44](bugs/L44-old-disk-after-a-move-back.md): an old disk was served after its volume had moved away and back
- [L60](bugs/L60-long-attributes-stop-merging.md): long attributes on a full volume stopped merging, and then deleting
- [L70](bugs/L70-small-mapped-files-eat-the-reserve.md): stores to small mapped files used up a full volume's reserve
- [L71](bugs/L71-no-space-for-any-merge.md): a volume that format 7 filled couldn't delete after the upgrade
- [L72](bugs/L72-up-with-fewer-nodes.md): `shoal up` with fewer nodes lost changes, and exited with 0
- [L73](bugs/L73-held-backlog-of-format-7.md): a volume that format 7 filled with long tags, under a hold, couldn't be emptied
- [L102](bugs/L102-shared-prefixes-of-format-7.md): a volume that format 7 filled with tags that share prefixes couldn't be emptied
- [L220](bugs/L220-truncations-spend-the-reserve.md): truncations that freed nothing used up a full volume's reserve
- [L324](bugs/L324-sync-just-after-a-direct-read.md): `fsync` returned without saving a direct read into a mapping
- [L325](bugs/L325-close-just-after-a-direct-read.md): a direct read into a mapping was lost if the file was closed just after it
- [L380](bugs/L380-opens-beside-a-direct-read.md): another program's `open` lost a direct read into a mapping, and a sync succeeded
- [L520](bugs/L520-more-than-eight-fillers.md): of more than eight programs that lost direct reads into one file, some weren't told
- [L521](bugs/L521-read-into-anothers-page.md): a direct read into a page that another program faulted in is lost silently
- [L222](bugs/L222-tiny-slices.md): very short slices can still stop a volume of shared prefixes from deleting
- [L100](bugs/L100-too-many-chunks-to-begin.md): on a full volume, compaction chose more chunks than it could begin with
- [L90](bugs/L90-cleared-before-a-new-mapping.md): appended bytes still became zeros, if the file was mapped anew each time
- [L91](bugs/L91-cleared-before-a-first-mapping.md): appended bytes became zeros as a file was mapped for the first time
- [L130](bugs/L130-mount-outlives-a-restore.md): a mount that outlived a restore wrote to the restored added disk
- [L131](bugs/L131-abandoned-disk-and-another-server.md): the disk from before a restore was served by a server that had missed the restore
- [L132](bugs/L132-old-disk-after-a-rehearsed-move.md): after a move to where a copy had been tried out, old disks were served
- [L133](bugs/L133-store-writes-by-path.md): a running store wrote its state into the backup that had taken its path
- [L138](bugs/L138-ceph-copy-takes-added-image.md): on Ceph a copy passed for another name of its original, and ruined it
- [L139](bugs/L139-ceph-image-that-a-restore-replaced.md): on Ceph the image that a restore had replaced was served again
- [L146](bugs/L146-cleared-after-growing.md): bytes in a mapped file's new room, or in a new hole, became zeros
- [L170](bugs/L170-flush-skips-a-dropped-write.md): a flush could skip a write that had been dropped
- [L172](bugs/L172-zeroed-after-growing.md): zeroing a range past the end wiped another node's write
- [L160](bugs/L160-ceph-copy-leads-true-mounts.md): on Ceph a copy's leader acknowledged the syncs of its original's mounts
- [L161](bugs/L161-store-copied-in-part.md): a partial copy of a store's directory was served, and the true one was then refused for good
- [L162](bugs/L162-backup-from-before-an-acceptance.md): a backup whose id a server had never met passed for an accepted rollback
- [L121](bugs/L121-spare-of-a-remounted-mount.md): `syncfs` lost stores on a detached mount that had begun with `--ro`
- [L122](bugs/L122-hold-of-a-moved-mount.md): and on one that had been moved
- [L182](bugs/L182-mount-after-a-move.md): after a move or a restore, a mount's notes no longer gave an old disk away
- [L184](bugs/L184-backup-beside-a-store-left-behind.md): a store that a move had left behind made any backup pass for a copy
- [L185](bugs/L185-older-id-and-a-new-server.md): a backup with an older id passed stores and mounts, and the true disk was then refused (partly open)
- [L187](bugs/L187-copy-of-a-rehearsal.md): after the fix of L185, a rehearsal's copy was served in place of the true disk
- [L188](bugs/L188-move-that-a-mount-took-for-a-copy.md): after the fix of H186, a mount took a backup from before a move
- [L189](bugs/L189-replaced-image-under-a-later-name.md): after the fix of H183, a replaced image in Ceph was served under the true one's later name
- [L300](bugs/L300-marks-of-an-earlier-build.md): after the fix of L21, an upgrade forgot which image in Ceph a restore had replaced
- [L304](bugs/L304-move-after-an-idle-mount.md): one idle mount of a disk that a move left behind made a machine forget the moved one (partly open)
- [L371](bugs/L371-chore-on-a-disk-left-behind.md): a chore on the disk that a move left behind made a machine forget the moved one
- [L372](bugs/L372-change-that-was-never-recorded.md): a mount didn't try again to record where it had changed files
- [L421](bugs/L421-flipped-bit-in-a-stores-size.md): one flipped bit in a store's size stopped the volume
- [L422](bugs/L422-up-after-a-lazy-unmount.md): `shoal up` succeeded while a node that still ran had no mount
- [L423](bugs/L423-store-on-a-missing-device.md): a disk was made in memory if its block device was missing
- [L232](bugs/L232-backups-a-moment-apart.md): backups of three disks that were a moment apart were served, and were damaged
- [L126](bugs/L126-held-mount-turns-read-only.md): and on a bind mount whose original had turned read-only (a rest is open)
- [L111](bugs/L111-loss-forgotten-at-a-close.md): the loss of a direct read was forgotten when its file was closed
- [L116](bugs/L116-wait-that-was-used-up.md): a drop didn't wait for a direct read, a lease after another had
- [L190](bugs/L190-read-lost-to-a-set-mtime.md): after the fix of W141, setting an mtime lost a direct read into a mapping
- [L193](bugs/L193-read-into-an-unreadable-file.md): a direct read into a mapping was lost silently if the node couldn't open the file
- [L194](bugs/L194-long-read-into-holes.md): one long direct read into a sparse mapping lost pages
- [L197](bugs/L197-write-back-exposes-a-long-read.md): after the fix of L194, a long direct read lost bytes beside another process's `mmap`
- [L199](bugs/L199-long-read-into-touched-holes.md): a long direct read into a sparse mapping lost pages if some were there before
- [L430](bugs/L430-append-after-a-forced-size.md): an append landed behind zeros, after its own node had made the file shorter
- [S1](bugs/S01-chown-against-chmod.md): a user became root, by `fchmod` while root took the file on another node
- [S2](bugs/S02-mount-options.md): `ro`, `nosuid`, `nodev` and `noexec` were missing wherever the mount spread
- [S3](bugs/S03-lock-on-pid-file.md): a user made root's `shoal down` signal every process
- [S4](bugs/S04-sticky-directory.md): a user deleted another's file in a sticky directory
- [S5](bugs/S05-false-readiness.md): any user could say "ready" for a mount
- [S6](bugs/S06-anothers-directory.md): root's `shoal up` wrote through another user's link
- [S7](bugs/S07-ring-shows-names.md): a ring showed the names in a directory that its user couldn't list
- [S8](bugs/S08-search-behind-a-cover.md): a search showed files that another mount covers
- [S9](bugs/S09-kept-priority.md): a user kept real-time priority 97
- [S10](bugs/S10-searches-on-the-leases-thread.md): any user's search could get the node fenced
- [S11](bugs/S11-hole-in-ring.md): a user got the node fenced by punching holes in its ring
- [S12](bugs/S12-ring-flood.md): 64 full rings got the node fenced
- [S13](bugs/S13-idle-reader.md): a reader of the lowest priority ended the mount
- [S14](bugs/S14-deep-move.md): moving a directory into a deep tree hung, and stalled other nodes
- [S15](bugs/S15-ranges-made-by-unlocking.md): unlocking passed the limit on ranges, and the mount hung at the next failover
- [S16](bugs/S16-listings-and-mount-tables.md): a user grew root's node without bound, by listings and by its table of mounts
- [S16](bugs/S16-memory-for-long-tags.md): a search over long tags took hundreds of megabytes
- [S17](bugs/S17-all-the-opens.md): one user's open files gave everybody `ENFILE`
- [S18](bugs/S18-source-replaced-in-sticky-directory.md): a user's `rename` replaced root's file in a sticky directory
- [S19](bugs/S19-rings-at-the-nodes-expense.md): a user kept any amount of memory that the node had paid for
- [S20](bugs/S20-searches-pile-up.md): one user's abandoned searches piled up threads in the node
- [S21](bugs/S21-slow-memory.md): a user left root's node unable to end
- [S22](bugs/S22-socket-that-lingers.md): a user stopped all rings with a socket that lingers
- [S23](bugs/S23-file-that-never-closes.md): a user sent the node a file that never closes
- [S24](bugs/S24-root-without-capabilities.md): user 0 with no capabilities made a file set-user-ID for another user
- [S25](bugs/S25-set-id-of-an-unseen-caller.md): an unseen user made a program set-group-ID for another group
- [S26](bugs/S26-mknod-crashed-the-node.md): after the fix of H31, any unseen user's `mknod` crashed the node
- [S27](bugs/S27-names-of-trusted-attributes.md): an unseen user 0 without capabilities is shown the names of `trusted.` attributes (open)
- [S144](bugs/S144-acl-through-an-overlay.md): an ACL that was set through an overlay took no right away
- [W1](bugs/W01-own-changes-over-a-newer-view.md): a search laid its node's former changes over a newer view
- [W2](bugs/W02-flock-among-closes.md): two nodes held `LOCK_EX` at once, and a lock outlasted its process
- [W3](bugs/W03-one-rename-wins.md): several nodes succeeded in the same `rename`
- [W4](bugs/W04-ingest-after-rename.md): `Node.ingest` wrote into a directory that had been renamed away
- [W5](bugs/W05-rmdir-of-another-directory.md): after a racing `rmdir`, a full directory listed as empty
- [W6](bugs/W06-untouched-directory.md): a directory that nobody moved lost its `getcwd`, and the mounts beneath it
- [W7](bugs/W07-no-timeouts.md): a name or attributes outlasted another node's change
- [W8](bugs/W08-thread-names.md): a thread whose name wasn't UTF-8 counted as done
- [W9](bugs/W09-former-size.md): `SEEK_END` and `FIONREAD` gave a former size
- [W10](bugs/W10-seek-after-outage.md): `SEEK_END` gave 2⁶² after an outage
- [W11](bugs/W11-seek-misses-stores.md): `SEEK_DATA` missed stores to a mapping
- [W12](bugs/W12-user-mount-sends-zeros.md): on a user's mount `sendfile` gave zeros
- [W13](bugs/W13-old-parent.md): in a directory that another node had moved, `rm ../file` deleted the wrong file
- [W14](bugs/W14-path-beside-a-deep-tree.md): beside one very deep tree, a search gave other files wrong paths
- [W15](bugs/W15-count-of-a-key.md): `shoal tags` miscounted a key when blocks were reused
- [W16](bugs/W16-sound-page-called-damaged.md): a search called a sound page damaged
- [W17](bugs/W17-check-of-rolled-back.md): the checker called a store clean that had recorded its own rollback
- [W18](bugs/W18-evicted-comes-back.md): an evicted node came back
- [W19](bugs/W19-running-program.md): another node overwrote a running program
- [W20](bugs/W20-unseen-noappend.md): an asynchronous `RWF_NOAPPEND` appended
- [W21](bugs/W21-unequal-heartbeats.md): with unequal heartbeats a directory stayed busy for good
- [W22](bugs/W22-three-wrong-answers-under-run.md): three wrong answers under `shoal run`
- [W23](bugs/W23-silent-node-keeps-pages.md): a silent node's kernel keeps stale pages and ends
- [W24](bugs/W24-unread-of-a-lost-append.md): `FIONREAD` counted an append that its node had lost
- [W25](bugs/W25-getcwd-out-of-step.md): `getcwd` lags while a directory's `rename` or `rmdir` hasn't returned (open)
- [W60](bugs/W60-quoted-part-of-a-query.md): a query in quotes lost its grouping beside a bare `and`
- [W26](bugs/W26-change-that-passed-for-made.md): `futimens` on a directory returned 0, and changed nothing
- [W40](bugs/W40-paths-of-a-moved-mount.md): `Mount.search` gave another file's path once its directory was renamed
- [W41](bugs/W41-large-file-in-a-moved-directory.md): `Node` put a large file in a directory that had been renamed away
- [W42](bugs/W42-unlink-counted-twice.md): `link` gave `ENOENT` for a file that had a name throughout
- [W43](bugs/W43-bit-cleared-for-a-former-group.md): a new program lost its set-group-ID bit for a group that it didn't get
- [W44](bugs/W44-write-overtaken-by-close.md): `Mount.write` made its file in another `Mount`'s directory
- [W45](bugs/W45-values-that-no-range-finds.md): Python stored some numbers and dates as text that no range finds
- [W46](bugs/W46-replaced-directory-called-missing.md): after a fix of H41, a directory that was being replaced seemed to be missing
- [W50](bugs/W50-check-through-an-old-store.md): `shoal check` through a running store called an old disk clean
- [W80](bugs/W80-touched-pages.md): another node's read changed the mtime of a file, even a local one
- [W90](bugs/W90-append-by-many-rings.md): after a fix of W20, a program with many large rings got `EAGAIN` for appends
- [W140](bugs/W140-blocks-of-a-mapped-file.md): `tar --sparse` packed zeros for a file that was filled through a mapping
- [W212](bugs/W212-mount-answers-before-its-warden-is-known.md): a new mount answered before the leader knew of its warden
- [W141](bugs/W141-mtime-replaced-by-a-write-back.md): an mtime that was set after the last store to a mapping became the present time
- [W198](bugs/W198-way-through-an-ended-thread.md): after the fix of L190, an mtime was replaced on a user's mount if the thread that had stored was gone
- [W250](bugs/W250-ready-too-soon.md): a server said that it was ready, and then refused its disks
- [W256](bugs/W256-python-in-another-locale.md): in a locale that isn't UTF-8, a Python search gave another file's path
- [W257](bugs/W257-status-blames-the-servers.md): `shoal status` blamed the servers when an added disk's store was down
- [W312](bugs/W312-stat-beside-own-truncation.md): `stat` gave an old size beside its own node's `truncate`, after another node had shown the new one
- [W331](bugs/W331-df-after-emptying.md): `df` went on showing an emptied volume as full, while other changes kept coming
- [W321](bugs/W321-lock-from-the-end.md): a lock from `SEEK_END` covered the wrong bytes
- [W330](bugs/W330-check-of-a-deleted-file.md): `shoal check` called a volume damaged for data that had been deleted
- [W420](bugs/W420-add-a-copy-of-a-disk.md): `add-disk` said that a copy of one of the volume's disks was part of it
- [W411](bugs/W411-unread-after-an-outage.md): on a user's mount, `FIONREAD` stayed wrong after an outage
- [W410](bugs/W410-leap-second.md): a leap second compared as the second before it
- [W110](bugs/W110-cleared-after-an-outage.md): after an outage, a mapping showed zeros for appended bytes
- [W134](bugs/W134-check-of-a-copy.md): the checker passed a backup by reading its original's added disk
- [W135](bugs/W135-check-after-an-added-disk-moved.md): `check --dir` went to an added disk's former address
- [W124](bugs/W124-new-mount-cuts-a-wardens-wait.md): mounting again at once gave the dead mount a false end
- [W142](bugs/W142-moved-directory-seems-removed.md): after a directory was renamed, `getcwd` in it gave `ENOENT` for good (open for a moment, if another node renames it)
- [W143](bugs/W143-quoted-tag-in-a-query.md): a tag in quotes changed its meaning beside a bare `and`
- [W240](bugs/W240-close-of-a-lost-file.md): under `shoal run`, `close` succeeded on a file that its dead node had lost
- [W127](bugs/W127-quote-across-arguments.md): a quote in one argument of a search closed in another
- [W174](bugs/W174-append-into-a-zeroed-range.md): a range that had just been zeroed held another node's appends
- [H1](bugs/H01-page-waits-for-its-own-drop.md): a short outage hung a shared log for good
- [H2](bugs/H02-pool-of-threads.md): many threads deadlocked a mount, with no fault
- [H3](bugs/H03-answer-too-long.md): under a backlog a search hung
- [H4](bugs/H04-stall-after-backlog.md): a backlog of 6 s stopped a node for minutes
- [H5](bugs/H05-write-backs-in-a-backlog.md): a backlog ended a mount that had many dirty pages
- [H6](bugs/H06-node-and-warden-killed.md): a node that was killed with its warden couldn't die
- [H7](bugs/H07-wide-read-ahead.md): a larger `read_ahead_kb` ended the mount
- [H8](bugs/H08-moved-directory-stale.md): a path through a directory that was moved earlier gave `ESTALE`
- [H9](bugs/H09-long-discards.md): deleting a large file stopped all writers, and any failover
- [H10](bugs/H10-write-after-truncation.md): after a large truncation, another node's write hung for minutes
- [H11](bugs/H11-many-attributes.md): listing many large attributes never ended
- [H12](bugs/H12-hard-linked-copies.md): a search over hard-linked copies never completed beside a writer
- [H13](bugs/H13-not-reads-every-number.md): `not` by itself read every inode number ever given out
- [H14](bugs/H14-append-after-outage.md): an append got `EINTR` after an ordinary outage
- [H15](bugs/H15-create-among-users.md): `open(O_CREAT)` gave `ESTALE` when two users shared a lock file
- [H16](bugs/H16-replaced-under-the-library.md): `shoal.Node` gave `ESTALE` for a name that was being replaced
- [H17](bugs/H17-asynchronous-writes-refused.md): asynchronous writes got `EAGAIN` without cause
- [H18](bugs/H18-always-flush.md): `fcntl` gave `ENOLCK` on a thread's 65th new file
- [H19](bugs/H19-run-never-hangs.md): under `shoal run` a program hung with its signals blocked
- [H20](bugs/H20-small-stacks-and-filters.md): under `shoal run` a program crashed on a small stack, or died of its own seccomp filter
- [H21](bugs/H21-good-descriptors.md): under `shoal run` calls failed on a good descriptor, or answered otherwise than the mount
- [H22](bugs/H22-older-glibc.md): with glibc 2.31 the library broke `realpath` everywhere
- [H23](bugs/H23-free-tree-patrol.md): a damaged page of the free tree was never mended
- [H24](bugs/H24-mount-by-link.md): a user's mount that was named by a link was left dead
- [H25](bugs/H25-clock-at-1970.md): a clock at 1970 locked a machine out
- [H26](bugs/H26-few-pool-extents.md): `pool_extents` of 0 to 4 stalled the cluster
- [H26](bugs/H26-least-search-window.md): with `search_window_bytes=16`, searches for ranges stalled
- [H27](bugs/H27-truncation-beside-a-fault.md): truncations stalled a mapped load or `sendfile`, and could end in `SIGBUS`
- [H28](bugs/H28-busy-after-a-killed-search.md): a killed search kept its mount busy
- [H29](bugs/H29-outage-older-than-the-leader.md): a leader that took over near the end of an outage fenced healthy nodes
- [H30](bugs/H30-many-logs-in-an-outage.md): an outage stalled a node that had many logs open
- [H31](bugs/H31-mknod-by-an-unseen-caller.md): `tar --xattrs` failed outside the mount's PID namespace
- [H32](bugs/H32-unreadable-after-a-failed-write.md): after a failed write, the mended disk of a store still gave `EIO`
- [H33](bugs/H33-stale-for-an-unseen-member.md): `fsetxattr` gives an unseen member of a group one `ESTALE` (open where it crosses the change)
- [H34](bugs/H34-killed-in-a-swap.md): after the fix of L15, a killed program could keep a lock
- [H35](bugs/H35-slow-stop-of-an-unseen-mount.md): a busy mount that can't see its callers was slow to stop
- [H36](bugs/H36-resizing-beside-sendfile.md): resizing a file of many pages stalled every node that used it
- [H37](bugs/H37-reused-pid.md): another's process was taken for a dying daemon
- [H38](bugs/H38-sound-copies-refused.md): after the fix of L21, a sound copy or its original could be refused (partly open)
- [H40](bugs/H40-busy-after-an-exit.md): under `shoal run`, a file whose writer had exited couldn't be run
- [H41](bugs/H41-second-try-lost.md): `ESTALE` for a name that another node kept replacing (open for a directory's attributes)
- [H42](bugs/H42-stale-for-exists.md): an unseen caller's `mkdir` gives `ESTALE` for `EEXIST` (open)
- [H43](bugs/H43-plain-program-refused.md): after the fix of W43, making a plain program could give `ESTALE`
- [H44](bugs/H44-closed-search-keeps-a-mount-busy.md): after the fix of W44, a closed Python search kept its mount busy
- [H60](bugs/H60-no-space-after-deleting.md): a write just after a deletion got `ENOSPC`, which failed a test now and then
- [H61](bugs/H61-write-waits-for-ever-for-space.md): the fix of H60 let a write on a full volume wait for ever
- [H62](bugs/H62-no-space-for-mappings-after-deleting.md): just after a volume was emptied, a store got `SIGBUS`, and `fallocate` got `ENOSPC`
- [H63](bugs/H63-stuck-warden-keeps-the-sentinel-asleep.md): a killed warden with a stuck thread kept the sentinel asleep, and the mount hung
- [H64](bugs/H64-load-from-a-small-file-when-full.md): on a volume with no room for metadata, a load from a small file gave `SIGBUS` (open for descriptors with `O_RDWR`)
- [H65](bugs/H65-no-space-after-emptying-heavy-tags.md): after a crash, a volume that had been emptied refused a write
- [H70](bugs/H70-pinned-by-a-forgotten-request.md): a shared log hung for good, behind a pin that nobody needed
- [H71](bugs/H71-truncation-starves.md): a truncation waited for as long as another node appended
- [H72](bugs/H72-absurd-settings.md): absurdly large settings crashed a server as it started
- [H50](bugs/H50-standby-before-a-move.md): after the stores moved, a server that had started first never took over
- [H51](bugs/H51-copy-asks-true-wardens.md): after the fix of W23, a copy of a running volume hung for `absence_timeout` (partly open)
- [H52](bugs/H52-cut-off-from-two-servers.md): nodes that reached only one server of three hung, and were fenced
- [H53](bugs/H53-node-loses-long-packets.md): a node whose long packets to a store were lost kept its locks for ever
- [H54](bugs/H54-leader-loses-long-packets.md): a leader whose long packets to a store were lost led for ever
- [H55](bugs/H55-setting-that-is-gone.md): a cluster's directory that named `kernel_cache_time` couldn't be used
- [H56](bugs/H56-down-of-an-earlier-build.md): `shoal down` reports a loss when it stops the nodes of an earlier build
- [H57](bugs/H57-far-from-added-disks.md): after the fix of H50, a server far from its added disks never started
- [H58](bugs/H58-copied-directory-with-other-keys.md): after the fix of H38, `shoal up` refused a copy of a directory that had other keys
- [H59](bugs/H59-leader-on-a-slow-network.md): after the fix of H54, sound servers on a very slow network deposed each other
- [H90](bugs/H90-stat-beside-a-clearing.md): after the fix of L40, a `stat` could stall a mapped file on every node
- [H91](bugs/H91-truncation-beside-tagging.md): tagging, linking or renaming a file beside its truncation stalled it on every node
- [H130](bugs/H130-add-disk-again.md): after an interrupted `add-disk`, the disk was refused for its own label
- [H136](bugs/H136-long-trim-step.md): with a large `trim_step_spans` and a small journal, `rm` ended the mount
- [H137](bugs/H137-copy-after-a-move-back.md): after the fix of L44, trying a copy out could get the original refused
- [H145](bugs/H145-programs-that-fail-under-run.md): some programs that work alone failed under `shoal run` (open for musl)
- [H147](bugs/H147-allocation-beside-a-fault.md): `posix_fallocate` of a mapped file stalled it, and ended in `SIGBUS`
- [H148](bugs/H148-lchmod-of-a-replaced-name.md): `lchmod` gives `ESTALE` for a name that is being replaced (open)
- [H241](bugs/H241-functions-that-the-library-lacks.md): `shoal run` offered functions that an older C library lacks
- [H163](bugs/H163-setting-that-is-now-refused.md): a value that an earlier build had taken locked its cluster's directory
- [H180](bugs/H180-mistyped-store.md): one mistyped `shoal up --store` made every later start fail
- [H181](bugs/H181-mount-that-met-only-a-copy.md): a machine that has mounted only a copy refuses the original
- [H183](bugs/H183-ceph-scratch-name-used-again.md): on Ceph, a second restore under a scratch name got the live volume refused
- [H186](bugs/H186-move-to-where-a-copy-was.md): the true disk was refused at the address where a plain copy had been tried out (partly open)
- [H187](bugs/H187-true-disk-after-an-older-id.md): a store's machine that has served an older backup refuses the true disk (partly open)
- [H230](bugs/H230-rehearsed-move-and-a-new-server.md): after the fix of L185, a new server refuses the true disk where a move was rehearsed
- [H301](bugs/H301-stores-protocol-kept-its-number.md): the stores' protocol had new requests under its old number
- [H302](bugs/H302-copy-that-an-earlier-build-mounted.md): after the fix of L182, an upgraded machine refused a volume or its accepted copy
- [H303](bugs/H303-drill-after-a-missed-restore.md): after the fix of L182, a machine that missed a restore and mounted a copy refused the running volume
- [H350](bugs/H350-new-store-syncs-other-disks.md): a new store waited for the disks of other file systems
- [H370](bugs/H370-chores-counted-as-changes.md): a machine that had only read a backup refused the true disk
- [H231](bugs/H231-store-upgraded-too-soon.md): one start of the new store kept a cluster of format 7 from its own disk
- [H112](bugs/H112-seek-beside-a-truncation.md): `SEEK_HOLE` or `chattr` beside a truncation stalled the file on every node
- [H113](bugs/H113-truncation-behind-a-turn.md): a truncation queued behind a turn that waited for it
- [H123](bugs/H123-unused-mount-is-busy.md): after the fix of L9, a user's mount can be busy though nobody uses it
- [H114](bugs/H114-sync-beside-preadv.md): a sync beside `preadv` into a mapping stalled for a lease
- [H115](bugs/H115-sync-fails-with-no-loss.md): a sync beside a direct read into a mapping failed, though nothing was lost
- [H101](bugs/H101-deletion-waits-for-held-work.md): a deletion on a full volume waited for a compaction that was held
- [H171](bugs/H171-truncation-behind-a-fault-that-waits.md): a truncation waits behind a store that lacks space
- [H210](bugs/H210-fault-beside-an-overdue-look.md): after the last fix of L40, a fault can give `SIGBUS` where bytes would have become zeros (open)
- [H211](bugs/H211-sqlite-at-a-former-end.md): SQLite gave "disk I/O error" on nodes that can't trace their callers (partly open)
- [H290](bugs/H290-an-open-for-each-dropped-page.md): after a fix of L13, plain reads from a local disk make a recall slow
- [H291](bugs/H291-append-waits-for-a-stuck-probe.md): after the fix of H211, appends stalled for half a second beside a mapping (open beside `O_APPEND`)
- [H173](bugs/H173-deleting-slows-after-a-crash.md): a minute after a crash, deleting from a full volume nearly stopped (open)
- [H221](bugs/H221-outage-ends-a-wait-for-space.md): an outage turned a wait for a deleted file's space into `ENOSPC`
- [H191](bugs/H191-unlink-waits-for-a-look.md): after a fix of L40, `unlink` and `rename` took 100 ms on a user's mount
- [H192](bugs/H192-own-handle-breaks-a-lease.md): the node's own handle broke a program's write lease
- [H251](bugs/H251-server-before-its-route.md): a server with `--wait` exited if it had no route to its stores yet
- [H195](bugs/H195-write-backs-keep-a-drop-waiting.md): direct reads into a mapping and frequent write-backs kept other nodes from the file
- [H196](bugs/H196-sync-fails-after-a-long-read.md): after the fix of L194, a sync failed after a long direct read into a mapping
- [H200](bugs/H200-sync-fails-after-a-flushed-read.md): a sync fails after a direct read that the kernel wrote back, and an `mmap`
- [H201](bugs/H201-sync-fails-for-an-unreadable-file.md): after the fix of L193, a sync can fail needlessly if the node can't open the file
- [H252](bugs/H252-unread-searches.md): a Python program that had begun many searches waited for itself
- [H253](bugs/H253-log-that-stalls.md): a leader whose log blocked kept the lead and served nobody
- [H254](bugs/H254-name-server-down.md): with one name server down, no store could be reached by name
- [H258](bugs/H258-truncation-during-a-clean-up.md): after the fix of L220, truncating a tiny file can give `ENOSPC` on a full volume (open)
- [H259](bugs/H259-up-after-a-restore.md): after a restore, `shoal up` with two servers started no mounts
- [H255](bugs/H255-python-crashes-at-exit.md): Python crashed at its exit while a daemon thread read a search
- [H311](bugs/H311-path-call-crosses-two-chmods.md): an unseen user's call by path gives `ESTALE` if it crosses two changes of a directory's mode (open)
- [H323](bugs/H323-link-beside-a-first-fault.md): on a user's mount, a fault, a write and a `link` can stall one another for three leases (open)
- [H310](bugs/H310-outage-while-tags-are-purged.md): a store's outage turned a wait for the space of deleted tags into `ENOSPC`
- [H460](bugs/H460-sync-after-anothers-lost-read.md): one program's lost direct read failed another program's sync of another file
- [H450](bugs/H450-outage-fails-a-deletion.md): a store's outage made a deletion on a full volume fail with `ENOSPC`
- [H322](bugs/H322-append-under-a-limit.md): under a limit on file sizes, an append failed after another node had emptied the log (open for a limit that is set after the `open`)
- [H412](bugs/H412-append-under-a-limit-in-an-outage.md): under a limit on file sizes, an append during an outage gets `SIGXFSZ` (open)
- [H400](bugs/H400-syncs-after-a-failed-write-back.md): after one failed write-back, every new descriptor of the file fails its sync
- [H401](bugs/H401-read-after-a-failed-write-back.md): a failed write-back of a mapping makes the next `read` of the file fail
- [H510](bugs/H510-direct-read-stalls-beside-opens.md): a direct read into a mapping can stall for a lease beside other programs' opens
- [H511](bugs/H511-errors-after-a-quick-direct-read.md): after a quick direct read into a mapping, other programs' reads and syncs can fail
- [H320](bugs/H320-ingests-at-once.md): `ingest(skip_existing=True)` raised `FileExistsError` beside another run
- [H271](bugs/H271-hellos-that-arrive-slowly.md): a failover can fence nodes whose locks take over a lease to send
- [H260](bugs/H260-lock-after-a-set-mtime.md): after a fix of W141, a lock can outlast its `close` for a moment
- [H305](bugs/H305-fill-that-never-ends.md): writers that filled a volume once got no `ENOSPC` in 100 s (open)
- [H270](bugs/H270-hellos-with-many-locks.md): with many file locks held, one failover stalled the whole cluster
- [H431](bugs/H431-ftruncate-beside-a-stat.md): an unseen `ftruncate` gets `EAGAIN` on a lone node, beside a `stat` (open)
- [K1 to K5](bugs/K-the-kernels-own.md): wrong answers that are the kernel's own
- [T1](bugs/T01-starved-lookup.md): the test of a starved lookup on a paused node failed now and then
- [T2](bugs/T02-sigbus-on-a-full-volume.md): the test of `SIGBUS` on a full volume failed once
- [T3](bugs/T03-starved-setters.md): the test of starved setters without a lease failed now and then
- [T40](bugs/T40-rename-between-lookup-and-change.md): the races through a ring allowed too little
- [T125](bugs/T125-seeker-that-did-not-starve.md): the test of a starved seek failed once (cause not found)
- [T175](bugs/T175-reader-that-seldom-finds-bytes.md): a test of truncations depended on luck to end in time
- [T306](bugs/T306-trials-on-a-slow-disk.md): five trials failed when the machine's disk was slow
- [T480](bugs/T480-late-stop-in-a-trial.md): a trial could deadlock itself if a stop came late
- [L60, L73, L102 and L222: full volumes that couldn't be emptied](bugs/L60-L73-L102-full-volumes-of-earlier-formats.md)
- [N6: a year found no dates, and a backward range found nothing](bugs/N06-years-and-backward-ranges.md)
- [N7: the status reported health while a dead store hung every sync](bugs/N07-status-and-a-dead-disk.md)
- [N8: rot in a file's data raised no alarm](bugs/N08-rot-in-file-data.md)
- [N9: a pattern that matched nothing became a tag](bugs/N09-path-taken-for-a-tag.md)
- [N1: fsynced files landed beneath a mount that was restarted](bugs/N1-files-beneath-a-restarted-mount.md)
- [N10: a replica could answer a fence](bugs/N10-a-replica-answers-the-fence.md)
- [N11 and N17: a leader that serves nobody, and a server that is ready too soon](bugs/N11-leader-that-serves-nobody.md)
- [N12: four seconds of read errors made every standby exit](bugs/N12-passing-read-errors.md)
- [N14: SIGKILL didn't end a program that waited during an outage](bugs/N14-kill-during-an-outage.md)
- [N15: overlayfs gives `ESTALE` for a copied-up file on another node](bugs/N15-overlay-mounted-again.md)
- [N16: a loop device's write fails at its image's former end](bugs/N16-loop-device-on-a-grown-file.md)
- [N2: restarting one part at a time on another release lost files](bugs/N2-releases-mixed-by-mistake.md)
- [N3: a listing that a new descriptor resumed skipped names](bugs/N3-offsets-in-directories.md)
- [N4: a search gave one path twice](bugs/N4-path-given-twice.md)
- [N5: a busy directory's times changed when it didn't](bugs/N5-times-of-a-busy-directory.md)
- [An independent check of the last losses and wrong answers](bugs/K-check-of-the-last-cases.md)
- [L610 and L611: claims guard only a volume's first disk](bugs/L610-L611-further-disks-and-claims.md)
- [W23: the last cases were our own time limits](bugs/W23-no-time-limits.md)
- [W600, H602 and H210: one failed read of a page](bugs/W600-splice-that-stops-short.md)
- [T600: a test of giving up damaged more than it meant to](bugs/T600-damage-in-a-middle-level.md)
- [T601: the benchmark's report missed what happened last](bugs/T601-report-that-missed-a-fence.md)
- [T630: the volume with every kind of state lacked stamps](bugs/T630-volume-without-stamps.md)
- [T602: ten tests stood still together, and three left a node behind](bugs/T602-tests-that-stood-still-together.md)
- [T603: six tests and a trial that failed together on a slow machine](bugs/T603-slow-machine-and-long-races.md)
- [L600: a direct read into a mapping, after its page has been dropped](bugs/L600-watches-that-end.md)
- [H600: mapped files use up a node's descriptors](bugs/H600-descriptors-of-mapped-files.md)
- [A create that only writes gets no twin](decisions/creates-without-twins.md)
- [Serving a lone caller on its own core: built, and parked](decisions/lone-callers-core.md)
- [H650: a sync fails when a test of mapped pages meets a lapse](bugs/H650-a-test-of-pages-near-a-lapse.md)
- [K6: a late merge undid another node's `write`](bugs/K6-a-write-that-a-merge-undid.md)
- [L640: after an outage, a node kept a connection on which it heard but wasn't heard](bugs/L640-hearing-but-not-heard.md)
- [W630: lent attributes outlasted their lease](bugs/W630-timeouts-that-stand-still.md)
- [Searches that slowed one another, and then the leader](bugs/searches-that-slowed-one-another.md)
- [H210 again: a load was refused after `stat` had returned](bugs/H210-a-load-after-stat.md)
- [A search gave a path that the file never had](bugs/a-path-from-two-moments.md)
- [H255 again: Python aborted at its exit, in a call that PyO3 made](bugs/H255-any-call-of-the-c-api.md)
- [A line that outlives `exec`](bugs/a-line-that-outlives-exec.md)
- [H663: `shoal up --claim restore` stood still once](bugs/H663-a-claim-that-stood-still.md)

## Release 0.3.0

- [A mount of its own for NFS](decisions/a-mount-for-nfs.md)
- [A backup moves on, and remembers its exceptions](decisions/backups-with-exceptions.md)
- [Commits in the order of the calls](decisions/commits-in-the-order-of-calls.md)
- [Contradictions in the promises](decisions/contradictions-in-the-promises.md)
- [A silent node across a failover](decisions/a-silent-node-across-a-failover.md)
- [Keeping paths out while a directory is moved](decisions/cordons-round-moved-directories.md)
- [Backup, in release 0.2.0](measurements/backup-0.2.0.md)
- [The main job on one machine, `0600fe7b` against `8380c8e1`](measurements/what-the-fixes-of-0.3.0-cost.md)

F is a bug that an independent test or a review found in 0.2.0 or since, and U one that began as a suspicion.

- [D1: a paused mount lost its synced files that had no name](bugs/D1-unnamed-file-lost-in-a-pause.md)
- [D3: a paused node's running program was overwritten](bugs/D3-running-program-overwritten.md)
- [D21: `prune` on an old copy broke the original](bugs/D21-prune-on-an-old-copy.md)
- [D30 to D35: limits that are losses, wrong answers or errors (open)](bugs/D30-D35-limits-that-are-bugs.md)
- [D35: a description's lock got a false `EDEADLK`](bugs/D35-description-locks-and-deadlock.md)
- [F101: a page of one file turned up in another](bugs/F101-a-page-of-another-file.md)
- [F102: a symbolic link led to a directory's former parent](bugs/F102-link-to-a-former-parent.md)
- [F103: two processes held one exclusive lock](bugs/F103-two-holders-of-one-lock.md)
- [F104: a crash tore a write to a mapped file](bugs/F104-torn-write-to-mapped-pages.md)
- [F105: a node whose mount had ended kept its locks](bugs/F105-ended-mount-keeps-its-locks.md)
- [F106: `lseek` gave a size above 2⁶²](bugs/F106-seek-gives-an-endless-size.md)
- [F107: a write that gave `EDQUOT` had changed a mapped file](bugs/F107-refused-write-changed-the-file.md)
- [F108: `chattr +i` was lost after `syncfs`](bugs/F108-immutable-flag-unsaved.md)
- [F109: an earlier sync took the error of a lost read](bugs/F109-sync-after-a-failed-rescue.md)
- [F110: `IN_CLOSE_WRITE` comes before a mapping's last store (open)](bugs/F110-closed-while-mapped.md)
- [F111: two nodes won one rename, on mounts that had been moved](bugs/F111-rename-wins-twice.md)
- [F112: a mount vanished when another node renamed a directory above it](bugs/F112-mount-beneath-a-renamed-directory.md)
- [F113: a job with 32 MiB of memory was killed for storing to a mapping](bugs/F113-job-killed-for-its-stores.md)
- [F114: a stranger's write left a set-group-ID bit](bugs/F114-write-leaves-set-group-id.md)
- [F115: an unseen caller's unlock was refused](bugs/F115-unseen-unlock-refused.md)
- [F116: `msync` gave `EIO` beside `MADV_REMOVE`](bugs/F116-remove-beside-a-test.md)
- [F117: `rsync` lifted a user's seal](bugs/F117-rsync-lifts-a-users-seal.md)
- [F118: a limit on processes ended a mount, or left stale answers](bugs/F118-limit-on-processes.md)
- [F119: a store that couldn't be written back was lost without a word](bugs/F119-failed-write-back-unreported.md)
- [F120: a passing read error ended a mount](bugs/F120-failed-read-ends-a-mount.md)
- [F121: a failed read lost a notice](bugs/F121-failed-read-loses-a-notice.md)
- [F122: a `chmod` by path and a `rename` of that path both succeeded (the test was wrong)](bugs/F122-chmod-and-rename-both-succeed.md)
- [F123: a local rename unmounted what was beneath the directory](bugs/F123-own-lookup-unmounted-a-mask.md)
- [F130: after a failed read, `..` led to a former parent](bugs/F130-failed-read-leads-to-a-former-parent.md)
- [F131: `chown`, `chmod` and `fallocate` gave `EIO` after they had taken effect](bugs/F131-call-fails-after-taking-effect.md)
- [F132: `mkdir` gives `ESTALE` beside a node that moves the directory](bugs/F132-mkdir-beside-a-mover.md)
- [F134: a node panicked after its waiting mount was unmounted](bugs/F134-unmounting-a-waiting-mount.md)
- [F140: an unseen `stat` gives `ESTALE` beside a directory's sync](bugs/F140-unseen-stat-beside-a-directory-sync.md)
- [F141: a mount vanished if the old name of a directory above it was used again (partly open)](bugs/F141-a-new-directory-dropped-a-mount.md)
- [F142: a mount on a file doesn't follow another node's rename (open)](bugs/F142-mount-on-a-renamed-file.md)
- [F143: a directory's handle is stale while another node renames it (open)](bugs/F143-handle-of-a-renamed-directory.md)
- [F144: during an outage, SIGKILL didn't end a program that held a lock](bugs/F144-a-killed-holder-of-a-lock-did-not-end.md)
- [F145: mounts vanished, and `stat` gave `EINTR`, when a rename met other changes in its parent](bugs/F145-cordons-beside-other-changes.md)
- [F146: a denied lookup in a snapshot unmounted root's cover (partly open)](bugs/F146-a-denial-dropped-a-mount-in-a-snapshot.md)
- [F147: a request for 65 locks stopped one node after another](bugs/F147-a-request-for-too-many-locks.md)
- [F150: a sync of one file didn't save stores to another's mapping](bugs/F150-sync-of-another-file.md)
- [F151: a sync fails because something harmless held a dropped page (open)](bugs/F151-held-page-fails-a-sync.md)
- [F152: beside dirty mapped pages, SIGKILL ended no call during an outage](bugs/F152-kill-beside-held-write-backs.md)
- [F153: after an outage, a `read` into a mapping returned without its bytes](bugs/F153-read-into-a-mapping-lost-in-an-outage.md)
- [F154: syncs failed on a node that had no descriptors left](bugs/F154-sync-with-no-descriptors-left.md)
- [F155: a killed reader waited for other programs' changes](bugs/F155-a-close-waited-for-others-commits.md)
- [F156: reads into mappings stall for a lease beside `munmap` (a limit)](bugs/F156-reads-into-mappings-beside-remapping.md)
- [F157: a mount that started across a failover failed after a minute](bugs/F157-a-warden-that-was-never-welcomed.md)
- [F201: a search saw two nodes' moves out of order](bugs/F201-a-search-saw-moves-out-of-order.md)
- [F202: a search showed what `chmod` had closed](bugs/F202-a-search-showed-what-chmod-had-closed.md)
- [F203: `@mtime` missed a busy directory](bugs/F203-a-search-missed-a-busy-directory.md)
- [F204: `shoal paths` believed a deposed leader](bugs/F204-paths-from-a-deposed-leader.md)
- [F205: `du` and `changes` ignored a timeout](bugs/F205-totals-ignored-a-timeout.md)
- [F206: quotas were wrong while a store was down](bugs/F206-quotas-during-a-store-outage.md)
- [F207: standbys deposed one another without end](bugs/F207-election-on-slow-disks.md)
- [F208: stores to a shared mapping passed the backlog's hard limit](bugs/F208-stores-passed-the-backlog.md)
- [F209: a one-way cut from a lock server held others up](bugs/F209-mute-connection-to-a-lock-server.md)
- [F210: a full host stopped the cluster](bugs/F210-a-full-host-stopped-the-cluster.md)
- [F211: a search missed files in a user namespace](bugs/F211-search-in-a-user-namespace.md)
- [F212: the backlog stopped reads beside a mapping](bugs/F212-backlog-stops-reads.md)
- [F221: each link into another directory took a commit](bugs/F221-each-link-takes-a-commit.md)
- [F230: a search gave a false path beside a busy writer](bugs/F230-a-barrier-outlasted-its-locks.md)
- [F231: a node that lacked a store held up a directory's move](bugs/F231-a-node-without-a-store-held-up-a-move.md)
- [F232: an open log kept a quota lifted](bugs/F232-an-open-log-kept-a-quota-lifted.md)
- [F233: files entered a full tree while a directory around it was relabelled](bugs/F233-an-outer-quota-lifted-an-inner-one.md)
- [F234: deleting, or storing to a mapping, on a full host stopped the store](bugs/F234-merges-filled-the-host.md)
- [F235: a host that stores shared, or that had just been added, was filled](bugs/F235-a-shared-or-added-host-was-not-heeded.md)
- [F236: `remove-disk` wasn't refused when another disk's host lacked room](bugs/F236-a-removal-filled-a-host.md)
- [F237: adding a disk made no room while a host was full](bugs/F237-a-new-disk-beside-a-full-host.md)
- [F238: scattered stores wait on a full host (open)](bugs/F238-scattered-stores-wait-on-a-full-host.md)
- [F301: another node's read-ahead ended a paused node](bugs/F301-fetching-ahead-ends-a-node.md)
- [F302: a backup ended a paused mount](bugs/F302-a-backup-ended-a-paused-mount.md)
- [F303: removing a disk ended a paused node](bugs/F303-removal-ends-a-paused-node.md)
- [F304: a repair ended the mount of a paused node](bugs/F304-a-repair-ends-a-paused-mount.md)
- [F305: staging a file cost a paused node its own work](bugs/F305-staging-ended-a-paused-mount.md)
- [F306: a node that was back was closed while the disk stalled](bugs/F306-returned-node-closed-in-a-stall.md)
- [F307: a store's restart ended a paused node](bugs/F307-store-restart-moves-the-locks.md)
- [F308: a store that only the servers reached cost a node its work](bugs/F308-a-store-that-only-the-servers-reach.md)
- [F309: a pause ended a mount that had 14 MiB of dirty pages](bugs/F309-pause-with-dirty-pages.md)
- [F320: a leader on a lossy link no longer stepped aside](bugs/F320-a-lossy-leader-stays.md)
- [F321: no signal ended a wait for a file lock during an outage](bugs/F321-lock-wait-in-an-outage.md)
- [F322: the standby that answered searches could take the lead](bugs/F322-the-searching-standby-took-the-lead.md)
- [F323: a file lock that a paused mount didn't hold ended it, and its list never shrank](bugs/F323-a-guessed-file-lock-ended-a-mount.md)
- [F324: a paused writer overwrote a program that had started meanwhile (open for mappings)](bugs/F324-a-paused-writer-overwrote-a-program.md)
- [F325: holes in the fixes of running programs and stopped nodes](bugs/F325-holes-in-the-fixes-of-silent-nodes.md)
- [F326: a user's remount dropped the group and the ACLs of its mount point](bugs/F326-a-remount-dropped-rights.md)
- [F327: a program that ends on a silent node still gives `ETXTBSY` (open)](bugs/F327-an-ended-program-stays-busy.md)
- [F401: a paused node missed a repair, and stopped merging for good](bugs/F401-a-paused-node-misses-a-repair.md)
- [F402: a snapshot kept damage that had passed](bugs/F402-a-snapshot-keeps-passing-damage.md)
- [F403: a repair failed after it had let go of the blocks](bugs/F403-a-repair-fails-too-late.md)
- [F404: `changes` left out a change that was given up](bugs/F404-a-give-up-hides-a-change.md)
- [F405: a file left the list of damage too soon](bugs/F405-a-second-bad-sector.md)
- [F406: a snapshot wasn't of one moment](bugs/F406-a-snapshot-was-not-of-one-moment.md)
- [F407: a removed set-user-ID program still gave root](bugs/F407-set-id-programs-in-snapshots.md)
- [F408: a container read a masked directory through `.snapshots`](bugs/F408-snapshots-ignore-masks.md)
- [F409: `changes` showed a container names that it had never had](bugs/F409-changes-from-outside-a-container.md)
- [F410: wrong answers beside a mask](bugs/F410-wrong-answers-beside-a-mask.md)
- [F411: rot in a kept run stopped every repair](bugs/F411-a-bad-kept-run.md)
- [F412: a repair left symbolic links with no target](bugs/F412-a-link-with-no-target.md)
- [F413: new snapshots gave `ESTALE`](bugs/F413-a-new-snapshot-is-stale.md)
- [F414: temporary snapshots had no shares](bugs/F414-temporary-snapshots-had-no-shares.md)
- [F415: any user could swell a mount](bugs/F415-a-user-swells-a-mount.md)
- [F416: an ended follower held space after a failover](bugs/F416-an-ended-follower-held-space.md)
- [F417: a follower missed a store to a mapping](bugs/F417-a-follower-missed-a-mapped-store.md)
- [F418: a spent quota or a full volume stopped a repair too late](bugs/F418-a-full-volume-stops-a-repair.md)
- [F419: a repair's list named the wrong `lost+found`](bugs/F419-the-wrong-lost-and-found.md)
- [F421: a repair ended every follower](bugs/F421-a-repair-ends-followers.md)
- [F423: `changes` called a released file written, if it was also tagged or renamed](bugs/F423-moved-data-was-called-written.md)
- [F501: an interrupted backup had neither version of a file](bugs/F501-backup-with-neither-version.md)
- [F502: a backup of a drill's copy emptied the true backup](bugs/F502-drill-empties-the-backup.md)
- [F503: a plain backup removed a foreign file](bugs/F503-plain-backup-removes-a-foreign-file.md)
- [F504: a backup onto FUSE wasn't on the disk](bugs/F504-backup-onto-fuse.md)
- [F505: a destination that folds names dropped a file](bugs/F505-backup-onto-folded-names.md)
- [F506: a backup onto XFS revived an ACL, or failed](bugs/F506-acls-onto-xfs.md)
- [F507: the copy was more open than its source](bugs/F507-backup-more-open-than-its-source.md)
- [F508: a backup called a different copy equal](bugs/F508-backup-calls-it-equal.md)
- [F509: any user could stop all later backups](bugs/F509-one-file-stops-every-backup.md)
- [F510: backups failed after a repair, or removed what it had taken](bugs/F510-backups-after-a-repair.md)
- [F511: backups stayed stuck](bugs/F511-backups-that-stay-stuck.md)
- [F512: a deep tree made a backup take gigabytes](bugs/F512-deep-tree-swells-a-backup.md)
- [F513: two backups ran at once onto a Shoal volume](bugs/F513-two-backups-onto-shoal.md)
- [F514: holes in the mended backup](bugs/F514-holes-in-the-new-backup.md)
- [F516: a backup still dropped some of what a restore had taken](bugs/F516-backup-after-a-restore.md)
- [F517: holes in the fixes of F516 and F508](bugs/F517-holes-in-keeping-lost-files.md)
- [F519: a backup disowned a file whose original it once failed to read](bugs/F519-backup-disowned-what-it-could-not-compare.md)
- [F520: more holes in keeping lost files](bugs/F520-more-holes-in-keeping-lost-files.md)
- [F521: a backup disowned a directory that it once failed to list](bugs/F521-backup-disowned-a-directory-it-could-not-list.md)
- [F522: half a `cp -a` back replaced the backup's only whole copy](bugs/F522-half-a-copy-back-replaced-the-whole.md)
- [F523: long tags passed for a full destination](bugs/F523-long-tags-passed-for-a-full-destination.md)
- [F524: a fast clock's older version replaced the last copy of a later one](bugs/F524-a-fast-clock-passed-for-a-rewrite.md)
- [F525: without its snapshot, a backup removed what it should have kept](bugs/F525-a-directory-that-was-moved-in-was-removed.md)
- [F526: two ways in which putting 0.2.0 back misled a backup](bugs/F526-backups-when-the-last-release-is-put-back.md)
- [F527: a slow clock hid a change in the destination](bugs/F527-a-slow-clock-hid-a-change-in-the-destination.md)
- [F601: swapping an added disk at the same address ended every server](bugs/F601-a-new-disk-at-a-removed-disks-address.md)
- [F602: the volume synced to a store that was started with `--copy`](bugs/F602-the-volume-wrote-to-a-declared-copy.md)
- [F603: a moved volume went on writing to the former added image](bugs/F603-a-moved-volume-wrote-to-the-former-image.md)
- [F604: `claim restore --copy drill` closed the running volume](bugs/F604-restoring-a-copy-closed-the-original.md)
- [F605: a drill through a linked parent or a bind mount deleted the original's files](bugs/F605-a-drill-on-the-original-itself.md)
- [F606: a replaced or abandoned disk opened again by itself](bugs/F606-a-replaced-disk-opened-again.md)
- [F607: a claim on disks of two moments said "open"](bugs/F607-a-claim-on-disks-of-two-moments.md)
- [F608: a volume that filled during a removal couldn't delete](bugs/F608-a-volume-that-filled-during-a-removal.md)
- [F609: a restore revived revoked keys](bugs/F609-a-restore-revived-revoked-keys.md)
- [F610: on Ceph a revoked server took the lead, and a revoked mount hung](bugs/F610-revoking-on-ceph.md)
- [F611: a store that missed a revocation admitted the key until a server led](bugs/F611-a-returning-store-admitted-a-revoked-key.md)
- [F612: once the added disk was removed, no backup could be claimed](bugs/F612-a-removed-disk-was-still-needed.md)
- [F613: running `remove-disk` again changed its order](bugs/F613-watching-a-removal-changed-it.md)
- [F614: a removal and a compaction waited without a reason](bugs/F614-jobs-that-waited-without-a-reason.md)
- [F615: an upgrade skipped a scheduled snapshot, and made untouched files `modified`](bugs/F615-an-upgrade-and-snapshots.md)
- [F616: promoting a copy blamed the server, and `disks` listed nothing with a store down](bugs/F616-advice-that-blamed-the-wrong-process.md)
- [F617: `claim latest` took an old copy of an earlier release's image](bugs/F617-an-old-copy-of-an-earlier-releases-image.md)
- [F618: half a copy of a device or an image was served](bugs/F618-half-a-copy-was-served.md)
- [F619: claims that were given at once split a copy](bugs/F619-two-claims-split-a-copy.md)
- [F620: `shoal up` couldn't restore a backup from before a disk's removal](bugs/F620-up-could-not-restore-from-before-a-removal.md)
- [F621: `shoal du` panicked if standard error was a closed pipe](bugs/F621-du-panicked-at-a-closed-pipe.md)
- [F622: a restore just after a revocation admitted the key again](bugs/F622-revocation-not-yet-witnessed.md)
- [F630: on Ceph a refused claim closed the winner's added image](bugs/F630-a-refused-claim-closed-the-winners-image.md)
- [F631: half an `rbd snap rollback` was served](bugs/F631-half-a-rollback-was-served.md)
- [F632: a removal called sound data damaged](bugs/F632-a-removal-called-sound-data-damaged.md)
- [F701: `prune` deleted the objects of files that damage had taken](bugs/F701-prune-deletes-what-damage-took.md)
- [F702: `prune` trusted a version's id](bugs/F702-prune-trusts-a-version-id.md)
- [F703: `check --data` called a volume clean whose released data was gone](bugs/F703-check-calls-a-lost-object-clean.md)
- [F704: listing or tagging brought released files back](bugs/F704-opening-stages.md)
- [F705: reading one byte filled the volume](bugs/F705-one-byte-fills-the-volume.md)
- [F706: `release` and `stage` waited again for each file](bugs/F706-each-file-waits-again.md)
- [F707: `release` failed on slow links and locked buckets](bugs/F707-slow-links-and-locked-buckets.md)
- [F708: `stage FILE` needed the right to list its directory](bugs/F708-stage-needs-the-directory.md)
- [F709: `check` called a volume damaged beside `prune`](bugs/F709-check-beside-prune.md)
- [F710: trimming a file cost a paused node its own work](bugs/F710-trimming-ended-a-paused-mount.md)
- [F730: `check` failed on a mount of 0.2.0 that has released files](bugs/F730-check-of-an-old-mount.md)
- [F801: Python ended with 0, and without its last sync](bugs/F801-python-skips-its-last-sync.md)
- [F802: `shoal run` ignored a mount's `sync` option](bugs/F802-run-ignores-sync.md)
- [F803: rings passed quotas](bugs/F803-rings-pass-quotas.md)
- [F804: a tree's quota missed files with many links, and trees that moved](bugs/F804-quotas-miss-links-and-moves.md)
- [F805: at a quota, `cp` over a file left it empty](bugs/F805-overwriting-at-a-quota.md)
- [F806: a ring gave a directory away unannounced](bugs/F806-ring-gives-a-directory.md)
- [F807: a closed pipe turned any command into a success](bugs/F807-closed-pipe-hides-a-failure.md)
- [F808: a read-only mount deleted snapshots and lifted quotas](bugs/F808-read-only-mount-changes.md)
- [F809: a user's `shoal du` was short without a word](bugs/F809-du-is-silently-short.md)
- [F810: Python lost a change at Ctrl-C, and opened the wrong directory of a snapshot](bugs/F810-python-changes-and-snapshots.md)
- [F811: Python's tables misjudged numbers](bugs/F811-numbers-in-python-tables.md)
- [F812: import misread numbers, dates, quotes and its own export](bugs/F812-import-misreads-manifests.md)
- [F813: import let an earlier row win, stopped half done, or tagged another file](bugs/F813-import-in-the-wrong-order.md)
- [F814: a formula ran from the middle of a cell](bugs/F814-formula-after-a-semicolon.md)
- [F815: a mistyped path became a tag, and a size was rounded](bugs/F815-mistyped-path-and-rounded-size.md)
- [F816: import failed beside any rename, or after a lazy unmount](bugs/F816-import-fails-for-no-cause.md)
- [F817: `shoal tag` grew without end on input with no newline](bugs/F817-endless-name.md)
- [F820: import misread a thousands comma, an address and ten spellings of dates](bugs/F820-import-misreads-more-cells.md)
- [F823: an outer quota forgot the files of an inner tree that had ended](bugs/F823-outer-quota-forgets-an-inner-tree.md)
- [F825: a new outer quota took a linked file from an inner tree](bugs/F825-outer-quota-took-a-linked-file.md)
- [F826: import took a number for an address](bugs/F826-import-took-a-number-for-an-address.md)
- [F827: import trimmed an exported key](bugs/F827-import-trimmed-an-exported-key.md)
- [F901: an NFS client's synced rename was undone](bugs/F901-nfs-rename-lost.md)
- [F902: a lock was reclaimed over another node's update](bugs/F902-nfs-lock-reclaimed.md)
- [F903: an SMB client's `fsync` succeeded after its writes were lost](bugs/F903-smb-sync-after-lost-writes.md)
- [F904: NFS clients got past ACLs](bugs/F904-nfs-ignores-acls.md)
- [F905: a listing by NFS ended early, with exit code 0](bugs/F905-nfs-listing-ends-early.md)
- [F906: NFS clients never saw new snapshots](bugs/F906-nfs-never-sees-new-snapshots.md)
- [F907: after a restore, an old file handle opened another file](bugs/F907-old-handle-opens-another-file.md)
- [F908: a stopped mount was exported as empty](bugs/F908-stopped-mount-exported-as-empty.md)
- [F909: by SMB, listings were short and an open file's time was old (partly open)](bugs/F909-smb-listings-and-times.md)
- [F910: a node's `flock` bound neither NFS nor SMB clients](bugs/F910-flock-does-not-bind-clients.md)
- [F911: Ganesha kept closed files open, and Samba stayed in a dead mount](bugs/F911-gateways-keep-descriptors.md)
- [F912: a listing by NFS failed beside a replaced symbolic link](bugs/F912-nfs-listing-beside-a-replaced-link.md)
- [F920: after Samba restarts, a client carries on under a lock that it has lost (open)](bugs/F920-smb-lock-retaken.md)
- [F921: `chmod o+r` by NFS lifted an ACL's denial](bugs/F921-chmod-by-nfs-lifts-a-denial.md)
- [F922: an NFS client kept old bytes of a file that was dated in the future](bugs/F922-nfs-stale-behind-a-future-mtime.md)
- [F923: by NFS, a file that couldn't be written couldn't be locked](bugs/F923-nfs-cant-lock-an-unwritable-file.md)
- [F924: an SMB client was told that a dead mount's files didn't exist](bugs/F924-smb-says-files-are-gone.md)
- [F925: on a gateway's mount, a program that took both kinds of lock waited for itself](bugs/F925-both-kinds-of-lock-on-a-gateway.md)
- [F930: by NFS, `.snapshots` was listed as empty](bugs/F930-nfs-listing-of-snapshots.md)
- [F931: a user's file was read as Ganesha's configuration](bugs/F931-a-users-file-configured-ganesha.md)
- [F932: two `chmod`s by NFS lifted an ACL's denial](bugs/F932-two-chmods-by-nfs-lifted-a-denial.md)
- [F933: an SMB client's `flock` ends at another program's `close` (open)](bugs/F933-smb-flock-ends-at-anothers-close.md)
- [F934: an NFS client's exclusive lock stays shared (open)](bugs/F934-nfs-lock-stays-shared.md)
- [F935: an NFS client works on under a lock file that it has lost (open)](bugs/F935-nfs-client-under-a-lost-lock-file.md)
- [F936: an SMB session with a lost lock entered the next mount](bugs/F936-smb-session-entered-a-later-mount.md)
- [F937: an SMB client opens the former file of a replaced name (open)](bugs/F937-smb-opens-a-replaced-file.md)
- [F938: a listing by NFS hung beside a new named pipe](bugs/F938-nfs-listing-hung-beside-a-new-pipe.md)
- [F939: a refused `mv` by SMB deleted its target (partly open)](bugs/F939-smb-refused-rename-deleted-its-target.md)
- [F940: import kept `1 234,5` and `,5` as text](bugs/F940-numbers-with-spaces-stayed-text.md)
- [F941: under `shoal run`, making a reserved name ended the mount](bugs/F941-a-reserved-name-ended-the-mount.md)
- [H601: the status didn't say that a disk is old](bugs/H601-status-beside-an-old-added-disk.md)
- [H610: without `perf_event_open`, watches never end, and syncs fail (open)](bugs/H610-watches-that-never-end.md)
- [H623: a node that was stopped with its warden held up every lock](bugs/H623-a-stopped-node-holds-up-a-failover.md)
- [H624: an append waits for a detached mount in a sandbox (open)](bugs/H624-a-detached-mount-in-a-sandbox.md)
- [H660: `ENOSPC` with room free, after a removal](bugs/H660-room-missing-after-a-removal.md)
- [H661: a full link fenced healthy nodes](bugs/H661-a-full-link-fenced-healthy-nodes.md)
- [H662: a real-time thread spun on a lesser one](bugs/H662-real-time-thread-spins.md)
- [K5: `umount` of a mount that has a copy returned without saving (partly open)](bugs/K5-umount-beside-a-copy.md)
- [L670: damage in a middle level blocks the root, and a repair resets directories (open)](bugs/L670-damage-in-a-middle-level.md)
- [T1: one change of a directory's group could fail a call twice](bugs/T1-one-change-cost-two-tries.md)
- [T6: three trials that were loosened](bugs/T6-trials-that-were-loosened.md)
- [T940: a trial of two claims needed one of them to win](bugs/T940-a-trial-needed-one-claim-to-win.md)
- [T950: trials hoped for what they could have waited for](bugs/T950-trials-that-hoped.md)
- [T951: a stall of the store ended a busy machine's mount (narrowed)](bugs/T951-a-stall-ended-a-busy-mount.md)
- [T952: the volume with every kind of state had no stamps](bugs/T952-a-made-volume-had-no-stamps.md)
- [U2: an interrupted repair, and a damaged held tree](bugs/U2-interrupted-repairs-and-held-trees.md)
- [U4: a node released files to a bucket that no other node reads](bugs/U4-release-to-another-bucket.md)
- [U5: features that turn themselves on before `shoal upgrade` (not shown)](bugs/U5-features-before-an-upgrade.md)
- [U6: a removal didn't say that it waits for damaged metadata](bugs/U6-a-removal-was-silent-about-damage.md)
- [U7: a rotten backup is called equal, and a deleted snapshot returns (the first is open)](bugs/U7-rotten-backups-and-returning-snapshots.md)
- [U8: programs wrote to the bare directory of a waiting mount](bugs/U8-writes-beneath-a-waiting-mount.md)
- [U9: a firewall before a warden's port leaves mapped pages stale](bugs/U9-warden-behind-a-firewall.md)
- [U10: four suspected leaks (open, from reading only)](bugs/U10-revocations-and-security-modules.md)
- [U14: `shoal run` missed a umask that was set by a raw system call](bugs/U14-raw-umask.md)
- [U18: a copy by NFS or SMB drops or changes tags without a word (open)](bugs/U18-copy-by-nfs-drops-tags.md)
- [U19: a class of characters found nothing, and `@offline` was text](bugs/U19-classes-in-names-and-offline-as-text.md)
- [U20: a mutex in a file that two nodes map never wakes its waiter (open)](bugs/U20-a-mutex-on-two-nodes.md)
- [U21: suspicions that nobody has followed up (open)](bugs/U21-leads-in-the-latest-fixes.md)
- [W670: `release` didn't always refuse a file that is mapped for writing (partly open)](bugs/W670-release-of-a-mapped-file.md)
