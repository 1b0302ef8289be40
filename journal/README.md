# The journal

Each entry records one decision: the problem, the options with their numbers, the wrong guesses, and the choice.
An entry tells how things stood when it was written, and a later one may overrule it. [The guides](../README.md#reading-on) say how they stand now.

## The design

- [01](01-the-main-job.md): One benchmark makes, tags, changes and searches files all at once, and checks every answer.
- [02](02-what-scoutfs-does.md): We took lessons from ScoutFS's history, and none of its code.
- [03](03-commit-order-is-version-order.md): A node commits before it gives up a write lock, so items need no version numbers.
- [06](06-operations-that-run-again.md): An operation that lacks something stops and runs again, and never waits half done.
- [07](07-the-disk-decides.md): The disk elects the leader and enforces fences; there is no consensus among servers.
- [11](11-pages.md): Pages are 16 KiB with LZ4, and one builder writes every tree.
- [77](77-the-leader-in-parts.md): The leader is made of parts, each with its own state.
- [47](47-ten-thousand-nodes-and-a-trillion-files.md): On paper: what would break first at a far larger size.

## Locks and shared directories

- [04](04-locks-on-keys.md): Locks cover ranges of keys, so nodes can share a directory.
- [05](05-busy-directories.md): A directory that many nodes write gives its time as "now", so no change is missed.
- [14](14-file-locks.md): `flock` and `fcntl` locks live in the leader's memory, and are declared again after a failover.
- [33](33-random-names-and-the-cache.md): A node keeps a Bloom filter of a directory's names after its cache has dropped them.
- [34](34-one-directory-for-all.md): For names in no order, the leader grants single names and says whether they are free.
- [72](72-a-bounded-step-for-every-lock-request.md): The table of locks is indexed by key and by holder, so each call is bounded.
- [73](73-recalls-that-wait-for-a-close.md): A node indexes its recalls by key, and parks those that wait for a `close`.
- [81](81-a-path-in-one-request.md): The leader follows a path for the library, and locks only its end.
- [82](82-a-mount-reads-its-callers-path.md): A mount reads the whole path from its caller, and asks for all its locks at once.
- [92](92-giving-back-sooner.md): Idle locks go back sooner, which saves recalls.
- [94](94-directories-that-many-nodes-share.md): What a lightly shared directory costs in requests, and how that was cut.
- [95](95-a-listing-that-reads-a-view.md): A listing of a busy directory reads a view, and locks no names.
- [96](96-names-that-are-known-in-advance.md): Names that are known in advance are asked for together.
- [115](115-spreading-the-locks.md): Standbys can grant the locks. It is off by default, since it hasn't paid.
- [117](117-fewer-packets-for-a-change.md): Locks on a path go back at once, and a change takes fewer packets.
- [118](118-the-node-reads-the-last-leaf.md): The node, not the leader, reads a cold file's leaf.
- [125](125-what-a-busy-directory-costs-a-mount.md): `ls -l` of a busy directory stays slow, so that no `stat` misses a change.

## Merging and free space

- [08](08-free-space.md): Free space is a pool in memory over a tree on the disk.
- [31](31-a-backlog-that-costs-little.md): Reads don't slow with the backlog, and writers are slowed smoothly.
- [32](32-the-middle-level.md): Scattered changes wait in a middle level, when there are enough of them.
- [48](48-space-that-was-not-reused.md): Space that has just rested always enters the pool, so that it is reused.
- [50](50-a-hundred-million-fragments.md): Space that waits to be freed counts as backlog.
- [51](51-giving-crumbs-back.md): Small free pieces that nobody wants are discarded: a relief, not a cure.
- [58](58-why-merging-grew-dearer.md): Shared directories, not retags, made merging dearer. Nothing was changed.
- [83](83-one-middle-level-or-tiers.md): One middle level stays, since tiers would cost readers too much.
- [84](84-merging-as-the-job-ages.md): The middle level keeps merging's cost for a file in bounds as a volume ages.
- [85](85-shards.md): The main tree is cut by key into shards, which any server can merge.
- [109](109-space-in-fragments.md): A page that fits no free extent is split, so scattered space can be used.
- [121](121-freed-space-waits-its-turn.md): Small freed pieces wait until their leaf of the free tree has its turn.

## Tags and searches

- [12](12-lists-of-inodes.md): A tag's inodes are Rice-coded lists in an ordinary tree.
- [40](40-compaction-that-keeps-up.md): Compaction merges whole lists, in several jobs at once.
- [41](41-measuring-the-largest-compaction.md): `shoal compact` merges the whole index, so that the largest compaction can be measured.
- [42](42-a-range-that-cannot-be-starved.md): A range search that keeps restarting tries files directly, so it always advances.
- [43](43-numbers-in-the-index.md): Numbers sort in the index by a rank in front of their text.
- [44](44-ranges-and-not.md): Ranges are read in windows of inodes, and the cheapest condition leads.
- [45](45-long-answers.md): A long answer is made faster, but stays on one thread.
- [70](70-what-a-search-means-and-shows.md): An argument is a query if it reads as one, and a caller finds only what `find` would.
- [71](71-paths-in-bounded-memory.md): A search keeps each name once, and spells paths out a few at a time.
- [79](79-a-search-in-four-round-trips.md): The server finds a search's first matches, which makes it four round trips.
- [80](80-a-digest-in-front-of-each-leaf.md): Each leaf begins with a digest of names and permissions, which is all that a search reads.
- [90](90-connections-for-searches.md): Searches have connections and threads of their own.
- [91](91-standbys-answer-searches.md): Standbys follow the leader's state, and can answer searches.
- [93](93-tagging-what-a-search-found.md): `shoal tag` makes its calls from many threads.
- [119](119-reading-ahead-of-two-tags.md): The sparsest tag of an `and` says what to read ahead.
- [120](120-searches-away-from-a-busy-leader.md): Standbys answer searches whenever the leader is busy.
- [124](124-tags-in-bulk.md): `shoal tag` hands batches to the mount, which leaves all doubtful cases to the kernel.
- [129](129-the-leaders-link.md): Packets queue at the leader. Only as many standbys answer searches as are needed, and they are spared merges.

## What the kernel caches

- [16](16-what-the-kernel-keeps-for-ever.md): Owners get notices, and a warden drops mapped pages and ACLs when a lease runs out.
- [17](17-the-end-of-an-open-file.md): An append waits until every kernel with the file open has its new size.
- [67](67-one-rule-for-mapped-pages.md): A page that could be stored to is held under the exclusive lock.
- [68](68-a-size-that-is-out-of-date.md): A write or truncation that may stand for an old end of the file is refused.
- [69](69-where-it-ends.md): Which wrong answers are Linux's own, each with a reproducer.
- [97](97-work-with-a-bound.md): What the warden must drop is bounded, and so is a merge's record.
- [98](98-no-false-end.md): A node with no lease makes its open files endless, so that no read stops early.
- [101](101-owners-and-appends-that-others-watch.md): `chown` and appends that other nodes watch take fewer round trips.
- [102](102-no-readdirplus.md): `READDIRPLUS` is left out, since it gave wrong answers.
- [106](106-no-size-is-shown-untold.md): A writer keeps its lock until every kernel has the new size.
- [107](107-an-answer-that-comes-late.md): Whatever a late answer could undo waits until its caller has run.
- [108](108-a-mode-that-the-kernel-is-seen-to-have.md): An answer with a new mode waits until the kernel is seen to have it.
- [111](111-leaving-a-drop-alone.md): The warden doesn't interfere with a drop of pages that is advancing.
- [112](112-six-small-wrong-answers.md): Placeholders, read-only mounts, unheard closes, `seekdir`, `FIONREAD` and directories' times: what was mended, and what is left.
- [113](113-a-timeout-that-starts-late.md): A timeout counts from when its caller is known to have run.
- [114](114-the-end-of-the-list.md): The last known wrong answers: which were mended, and why the others stay.

## Failures, stores and damage

- [10](10-the-store.md): The store has one task for each connection, a few large files, and a bound on what is unflushed.
- [35](35-stalls-under-faults.md): Who waits, and for how long, when a leader or a node is lost.
- [49](49-the-journals-horizon.md): A recorded horizon bounds how much of the journal a new leader reads.
- [54](54-handing-over.md): A leader that is stopped writes a checkpoint, so its successor starts quickly.
- [55](55-adding-a-disk.md): Each disk points to the next, so that every leader fences them all.
- [60](60-fencing-on-ceph.md): On Ceph, the lead is a RADOS object and a fence is the blocklist.
- [61](61-arrays-and-reservations.md): On paper: how SCSI and NVMe reservations could fence.
- [62](62-one-old-disk.md): Each batch of the journal records every store's progress, which gives an old disk away.
- [63](63-the-last-batch.md): A note of the journal's end shows that a damaged last batch was acknowledged.
- [64](64-the-lease-is-in-the-volume.md): The volume records the longest lease that may be running.
- [65](65-a-leader-that-lacks-a-store.md): A standby that reaches every disk takes over from a leader that doesn't.
- [66](66-outages-that-hit-everybody.md): Silence doesn't count against a node while the leader hears nobody.
- [75](75-damage-that-waits.md): A damaged block holds up its own keys, and only an operator gives them up.
- [110](110-rot-or-a-torn-write.md): Marks on each 512 bytes of the journal tell rot from a torn write, and a store's files vouch for one another.
- [122](122-a-shorter-failover-and-a-crowd.md): A standby takes over from the state that it follows, and thousands of nodes can join at once.

## Speed

- [30](30-the-first-bottlenecks.md): What first held the main job back at 240 nodes.
- [36](36-keeping-the-link-busy.md): Reads go ahead, and a flush goes right behind its writes.
- [37](37-comparing-fairly.md): Other file systems are measured in namespaces of their own.
- [38](38-round-trips-and-wake-ups.md): The next bottlenecks: round trips, and waking threads.
- [39](39-a-lone-caller.md): A mount polls briefly for a lone caller's next request.
- [46](46-filling-the-archive.md): A volume of billions of files is filled by library nodes, and what that showed.
- [74](74-one-job-on-many-machines.md): The main job runs on many machines, with one judge.
- [86](86-the-bottlenecks-after-shards.md): What held the main job back once merging was spread.
- [99](99-what-a-thousand-nodes-wait-for.md): With 1,000 nodes, the leader's threads and its table of locks are the limit.
- [100](100-a-cache-of-data.md): A node caches file data, and fetches around reads that keep missing.
- [103](103-the-requests-of-a-new-file.md): Why each of a new file's FUSE requests stays.
- [104](104-three-rules-for-a-ring.md): `shoal run` leaves calls in shared memory, under three rules that keep the promises.
- [105](105-what-archivers-really-call.md): The ring takes the calls that `tar`, `rsync` and `cp` really make.
- [126](126-where-a-rings-time-goes.md): Where the time goes under `shoal run`, and the little that was won.
- [127](127-fetching-ahead-of-a-walk.md): A node fetches the directories that `find` is about to list.
- [128](128-reads-that-drift-forwards.md): A node fetches ahead of short reads that move forwards, as HDF5's do.

## Testing

- [13](13-checking-in-bounded-memory.md): The checker compares sums of hashes, so its memory is bounded.
- [20](20-the-simulation.md): Our own simulator runs a whole cluster from one seed.
- [21](21-bugs-found.md): The bugs that the checks found, and their causes.
- [22](22-faults-under-load.md): Real processes under faults, judged from a record of every call, with the runs.
- [23](23-planted-bugs.md): Bugs were planted, to see that the tests can fail.
- [76](76-what-can-go-wrong-with-a-helping-server.md): How helping servers are tested, and the bugs planted there.
- [78](78-an-independent-check.md): An independent check of the promises, and what it found.
- [116](116-what-can-go-wrong-with-a-lock-server.md): How lock servers are tested, and the bugs planted there.
- [123](123-long-runs-that-say-how-they-are.md): A benchmark outlives a lost machine, and the checker reports its progress.

## Operating

- [15](15-a-cluster-with-no-supervisor.md): `shoal up` has no supervisor.
- [52](52-watching-at-no-cost.md): Counters are plain numbers, and `top` asks only the leader.
- [53](53-a-port-for-strangers.md): Metrics are plain HTTP at a fixed pace, and hold only numbers.
- [56](56-a-package-and-a-guide-that-is-run.md): A test runs the commands of the deployment guide.
- [57](57-python-at-the-librarys-speed.md): Python has `Mount` for any user, and `Node` for ingesting in bulk.
