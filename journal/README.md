# The journal

Each file in [`decisions/`](decisions) records one decision: the problem, the options with their numbers, the wrong guesses, and the choice.
An entry tells how things stood when it was written. [The manual](../README.md#reading-on) says how they stand now.

This index lists the decisions that still stand. The folder also has those that were overruled, and reports of profiling and testing.

## The design

- [1](decisions/001-the-main-job.md): One benchmark makes, tags, changes and searches files all at once, and checks every answer.
- [2](decisions/002-what-scoutfs-does.md): We took lessons from ScoutFS's history, and none of its code.
- [3](decisions/003-commit-order-is-version-order.md): A node commits before it gives up a write lock, so items need no version numbers.
- [6](decisions/006-operations-that-run-again.md): An operation that lacks something stops and runs again, and never waits half done.
- [7](decisions/007-the-disk-decides.md): The disk elects the leader and enforces fences; there is no consensus among servers.
- [11](decisions/011-pages.md): Pages are 16 KiB with LZ4, and one builder writes every tree.
- [77](decisions/077-the-leader-in-parts.md): The leader is made of parts, each with its own state.
- [Format 10](decisions/format-10.md): The format has room for later work, and one way in from formats 7 to 9.
- [Order of commits](decisions/commits-in-the-order-of-calls.md): Different nodes' changes along one path are committed in the order of the calls.

## Locks and shared directories

- [4](decisions/004-locks-on-keys.md): Locks cover ranges of keys, so nodes can share a directory.
- [5](decisions/005-busy-directories.md): A directory that many nodes write gives its time as "now", so no change is missed.
- [Adding up stamps](decisions/adding-up-stamps.md): The server adds up the nodes' stamps, so that a busy directory's times are exact.
- [Watching stamps](decisions/telling-and-watching-stamps.md): A mount watches a busy directory that others leave alone, and then asks nothing.
- [Brief watches](decisions/brief-watches.md): A mount gets a short watch for the one change that it expects to make.
- [14](decisions/014-file-locks.md): `flock` and `fcntl` locks live in the leader's memory, and are declared again after a failover.
- [33](decisions/033-random-names-and-the-cache.md): A node keeps a Bloom filter of a directory's names after its cache has dropped them.
- [34](decisions/034-one-directory-for-all.md): For names in no order, the leader grants single names and says whether they are free.
- [72](decisions/072-a-bounded-step-for-every-lock-request.md): The table of locks is indexed by key and by holder, so each call is bounded.
- [73](decisions/073-recalls-that-wait-for-a-close.md): A node indexes its recalls by key, and parks those that wait for a `close`.
- [81](decisions/081-a-path-in-one-request.md): The leader follows a path for the library, and locks only its end.
- [82](decisions/082-a-mount-reads-its-callers-path.md): A mount reads the whole path from its caller, and asks for all its locks at once.
- [92](decisions/092-giving-back-sooner.md): Idle locks go back sooner, which saves recalls.
- [95](decisions/095-a-listing-that-reads-a-view.md): A listing of a busy directory reads a view, and locks no names.
- [96](decisions/096-names-that-are-known-in-advance.md): Names that are known in advance are asked for together.
- [115](decisions/115-spreading-the-locks.md): Standbys can grant the locks.
- [Roles of servers](decisions/roles-of-servers.md): With five servers or more, some standbys grant locks, and the others search and merge.
- [117](decisions/117-fewer-packets-for-a-change.md): Locks on a path go back at once, and a change takes fewer packets.
- [118](decisions/118-the-node-reads-the-last-leaf.md): The node, not the leader, reads a cold file's leaf.
- [125](decisions/125-what-a-busy-directory-costs-a-mount.md): `ls -l` of a busy directory stays slow, so that no `stat` misses a change.
- [Writers of one file](decisions/writers-of-one-file.md): Nodes that write one file take long turns.

## Merging and free space

- [8](decisions/008-free-space.md): Free space is a pool in memory over a tree on the disk.
- [31](decisions/031-a-backlog-that-costs-little.md): Reads don't slow with the backlog, and writers are slowed smoothly.
- [32](decisions/032-the-middle-level.md): Scattered changes wait in a middle level, when there are enough of them.
- [83](decisions/083-one-middle-level-or-tiers.md): One middle level stays, since tiers would cost readers too much.
- [85](decisions/085-shards.md): The main tree is cut by key into shards, which any server can merge.
- [48](decisions/048-space-that-was-not-reused.md): Space that has just rested always enters the pool, so that it is reused.
- [50](decisions/050-a-hundred-million-fragments.md): Space that waits to be freed counts as backlog.
- [51](decisions/051-giving-crumbs-back.md): Small free pieces that nobody wants are discarded: a relief, not a cure.
- [109](decisions/109-space-in-fragments.md): A page that fits no free extent is split, so scattered space can be used.
- [121](decisions/121-freed-space-waits-its-turn.md): Small freed pieces wait until their leaf of the free tree has its turn.

## Tags and searches

- [12](decisions/012-lists-of-inodes.md): A tag's inodes are Rice-coded lists in an ordinary tree.
- [40](decisions/040-compaction-that-keeps-up.md): Compaction merges whole lists, in several jobs at once.
- [42](decisions/042-a-range-that-cannot-be-starved.md): A range search that keeps restarting tries files directly, so it always advances.
- [43](decisions/043-numbers-in-the-index.md): Numbers sort in the index by a rank in front of their text.
- [44](decisions/044-ranges-and-not.md): Ranges are read in windows of inodes, and the cheapest condition leads.
- [45](decisions/045-long-answers.md): A long answer is made faster, but stays on one thread.
- [70](decisions/070-what-a-search-means-and-shows.md): An argument is a query if it reads as one, and a caller finds only what `find` would.
- [71](decisions/071-paths-in-bounded-memory.md): A search keeps each name once, and spells paths out a few at a time.
- [79](decisions/079-a-search-in-four-round-trips.md): The server finds a search's first matches, which saves round trips.
- [80](decisions/080-a-digest-in-front-of-each-leaf.md): Each leaf begins with a digest of names and permissions, which is all that a search reads.
- [90](decisions/090-connections-for-searches.md): Searches have connections and threads of their own.
- [91](decisions/091-standbys-answer-searches.md): Standbys follow the leader's state, and can answer searches.
- [119](decisions/119-reading-ahead-of-two-tags.md): The sparsest tag of an `and` says what to read ahead.
- [120](decisions/120-searches-away-from-a-busy-leader.md): Standbys answer searches whenever the leader is busy.
- [129](decisions/129-the-leaders-link.md): Packets queue at the leader. Only as many standbys answer searches as are needed, and they are spared merges.
- [Two round trips](decisions/a-search-in-two-round-trips.md): A standby answers a short search whole.
- [Small directories](decisions/a-small-directory-is-listed.md): A search of a small directory lists it.
- [Attributes](decisions/search-by-attributes.md): Searches can test size, time, owner, type and name, and print tables.
- [140](decisions/140-keys-that-start-with-an-at-sign.md): A bare key that starts with `@` is an attribute, or a mistake.
- [93](decisions/093-tagging-what-a-search-found.md): `shoal tag` makes its calls from many threads.
- [124](decisions/124-tags-in-bulk.md): `shoal tag` hands batches to the mount, which leaves all doubtful cases to the kernel.
- [Import](decisions/importing-tags.md): A manifest is checked whole before any tag is set.
- [141](decisions/141-judging-a-cell-against-its-column.md): An imported cell is judged against the rest of its column.

## What the kernel caches

- [16](decisions/016-what-the-kernel-keeps-for-ever.md): Owners get notices, and a warden drops mapped pages and ACLs when a lease runs out.
- [17](decisions/017-the-end-of-an-open-file.md): An append waits until every kernel with the file open has its new size.
- [67](decisions/067-one-rule-for-mapped-pages.md): A page that could be stored to is held under the exclusive lock.
- [The hidden mount](decisions/pages-on-a-hidden-mount.md): Mapped pages live on a second mount, where the kernel never drops them by itself.
- [Creates](decisions/creates-without-twins.md): A `create` that only writes needs nothing on the hidden mount.
- [Direct reads](decisions/careful-drop.md): A drop of mapped pages spares the direct reads into them.
- [150](decisions/150-a-final-invalidation.md): The kernel drops clean mapped pages as the warden is stopped.
- [68](decisions/068-a-size-that-is-out-of-date.md): A write or truncation that may stand for an old end of the file is refused.
- [97](decisions/097-work-with-a-bound.md): What the warden must drop is bounded, and so is a merge's record.
- [98](decisions/098-no-false-end.md): A node with no lease makes its open files endless, so that no read stops early.
- [102](decisions/102-no-readdirplus.md): `READDIRPLUS` is left out, since it gave wrong answers.
- [106](decisions/106-no-size-is-shown-untold.md): A writer keeps its lock until every kernel has the new size.
- [107](decisions/107-an-answer-that-comes-late.md): Whatever a late answer could undo waits until its caller has run.
- [108](decisions/108-a-mode-that-the-kernel-is-seen-to-have.md): An answer with a new mode waits until the kernel is seen to have it.
- [111](decisions/111-leaving-a-drop-alone.md): The warden doesn't interfere with a drop of pages that is advancing.
- [Lent names](decisions/lent-names.md): The kernel may briefly keep the names of directories in steady use.
- [Cordons](decisions/cordons-round-moved-directories.md): Paths are kept out while a directory is moved.

## Failures

- [Brief failures](decisions/brief-failures.md): A late beat makes a standby dial the leader's port, so failovers are quick.
- [49](decisions/049-the-journals-horizon.md): A recorded horizon bounds how much of the journal a new leader reads.
- [54](decisions/054-handing-over.md): A leader that is stopped writes a checkpoint, so its successor starts quickly.
- [122](decisions/122-a-shorter-failover-and-a-crowd.md): A standby takes over from the state that it follows, and thousands of nodes can join at once.
- [64](decisions/064-the-lease-is-in-the-volume.md): The volume records the longest lease that may be running.
- [65](decisions/065-a-leader-that-lacks-a-store.md): A standby that reaches every disk takes over from a leader that doesn't.
- [66](decisions/066-outages-that-hit-everybody.md): Silence doesn't count against a node while the leader hears nobody.
- [145](decisions/145-losses-excuse-only-their-own-node.md): Lost packets excuse the silence of only the node that loses them.
- [Forfeits](decisions/forfeiting-locks.md): A silent node gives up only the locks that others need, and keeps its work.
- [Across a failover](decisions/a-silent-node-across-a-failover.md): A paused mount keeps its work when the leader changes.
- [146](decisions/146-keeping-an-absent-nodes-files.md): An absent node's open files are kept by a list in the journal.

## Stores, disks and damage

- [10](decisions/010-the-store.md): The store has one task for each connection, a few large files, and a bound on what is unflushed.
- [155](decisions/155-no-default-for-a-safeguard.md): The disk's traits give no safeguard a default.
- [55](decisions/055-adding-a-disk.md): Each disk points to the next, so that every leader fences them all.
- [Removing a disk](decisions/removing-a-disk.md): The accounts of free space prove that a disk is empty.
- [62](decisions/062-one-old-disk.md): Each batch of the journal records every store's progress, which gives an old disk away.
- [Witnesses](decisions/witnesses-say-which-disk-is-the-volume.md): Stores and servers say which disk is the volume, and an operator settles the rest by a claim.
- [156](decisions/156-a-store-that-fails-over.md): A standby store takes a LUN over by a SCSI reservation.
- [157](decisions/157-proof-in-place-of-a-witness.md): A standby store's own watch stands in for the lost witness.
- [158](decisions/158-a-disk-with-two-addresses.md): A disk can have two addresses, and clients dial both.
- [60](decisions/060-fencing-on-ceph.md): On Ceph, the lead is a RADOS object and a fence is the blocklist.
- [Witnesses on Ceph](decisions/witnesses-on-ceph.md): The pool is the witness.
- [Ceph's libraries](decisions/ceph-libraries-at-run-time.md): They are loaded at run time.
- [63](decisions/063-the-last-batch.md): A note of the journal's end shows that a damaged last batch was acknowledged.
- [110](decisions/110-rot-or-a-torn-write.md): Marks on each 512 bytes of the journal tell rot from a torn write, and a store's files vouch for one another.
- [75](decisions/075-damage-that-waits.md): A damaged block holds up its own keys, and only an operator gives them up.
- [Parity](decisions/parity-for-pages.md): Pages that lead to other files have parity.
- [13](decisions/013-checking-in-bounded-memory.md): The checker compares sums of hashes, so its memory is bounded.
- [Checking](decisions/checking-a-volume-in-use.md): The checker and the scrub run on a volume in use.
- [Repair](decisions/repair.md): A volume is repaired while it is in use.

## Snapshots, backups, quotas and cold data

- [Snapshots](decisions/snapshots.md): A snapshot is a checkpoint that is kept.
- [Changes](decisions/feed-of-changes.md): They come from a walk of two snapshots.
- [Backup](decisions/backup.md): It applies changes in two halves, each of which can be repeated.
- [Exceptions](decisions/backups-with-exceptions.md): A backup goes on past a bad file, and remembers it.
- [130](decisions/130-one-rule-for-letting-go-of-a-copy.md): One rule says when a backup may replace or remove a copy.
- [131](decisions/131-backups-are-read-back-in-turn.md): Each backup reads a share of its copies back, to notice rot.
- [Quotas](decisions/totals-and-quotas.md): Totals ride on commits, and a tree is relabelled while it is in use.
- [Immutable files](decisions/immutable-files.md): `chattr +i` holds on every node.
- [Cold data](decisions/cold-data-beneath-the-spans.md): A released file's data lies beneath whatever is written later.
- [142](decisions/142-sorting-s3s-answers.md): S3's answers are sorted in one place, and requests go by object.

## Fast reading and writing

- [36](decisions/036-keeping-the-link-busy.md): Reads go ahead, and a flush goes right behind its writes.
- [39](decisions/039-a-lone-caller.md): A mount polls briefly for a lone caller's next request.
- [100](decisions/100-a-cache-of-data.md): A node caches file data, and fetches around reads that keep missing.
- [103](decisions/103-the-requests-of-a-new-file.md): Why each of a new file's FUSE requests stays.
- [127](decisions/127-fetching-ahead-of-a-walk.md): A node fetches the directories that `find` is about to list.
- [128](decisions/128-reads-that-drift-forwards.md): A node fetches ahead of short reads that move forwards, as HDF5's do.
- [104](decisions/104-three-rules-for-a-ring.md): `shoal run` leaves calls in shared memory, under three rules that keep the promises.
- [105](decisions/105-what-archivers-really-call.md): The ring takes the calls that `tar`, `rsync` and `cp` really make.
- [Paths under `shoal run`](decisions/a-ring-that-walks-no-path.md): A new file needs no walk of its path by the kernel.
- [Asking the node](decisions/a-ring-that-asks.md): A program under `shoal run` asks its node directly for names.
- [160](decisions/160-a-way-in-for-shoal-copy.md): `shoal copy` hands small files to the node in batches.
- [161](decisions/161-what-a-second-copy-changes.md): A second `shoal copy` keeps no state, and compares the trees.
- [57](decisions/057-python-at-the-librarys-speed.md): Python has `Mount` for any user, and `Node` for ingesting in bulk.

## Operating

- [15](decisions/015-a-cluster-with-no-supervisor.md): `shoal up` has no supervisor.
- [52](decisions/052-watching-at-no-cost.md): Counters are plain numbers, and `top` asks only the leader.
- [53](decisions/053-a-port-for-strangers.md): Metrics are plain HTTP at a fixed pace, and hold only numbers.
- [56](decisions/056-a-package-and-a-guide-that-is-run.md): A test runs the commands of the deployment guide.
- [Rolling upgrades](decisions/rolling-upgrades.md): Each release works beside the next.
- [Keys](decisions/a-key-for-each-machine.md): Each machine has a key of its own, which can be revoked.
- [Exports](decisions/exports.md): Ganesha and Samba export a volume.
- [NFS](decisions/a-mount-for-nfs.md): A gateway has a special mount of its own.

## Testing

- [20](decisions/020-the-simulation.md): Our own simulator runs a whole cluster from one seed.
- [22](decisions/022-faults-under-load.md): Real processes under faults, judged from a record of every call, with the runs.
- [23](decisions/023-planted-bugs.md): Bugs were planted, to see that the tests can fail.
- [78](decisions/078-an-independent-check.md): An independent check of the promises, and what it found.
- [Contradictions](decisions/contradictions-in-the-promises.md): Where two promises disagree, the stronger stands unless it can't be kept.
- [One queue](decisions/one-queue-of-tests.md): Tests share one build and one queue, and nothing else.
- [170](decisions/170-the-gate-builds-what-ships.md): The tests build what ships, and only the package has link-time optimisation.
- [165](decisions/165-costs-counted-with-the-clock-stopped.md): Tests count each operation's costs with the clock stopped.
- [74](decisions/074-one-job-on-many-machines.md): The main job runs on many machines, with one judge.
- [37](decisions/037-comparing-fairly.md): Other file systems are measured in namespaces of their own.
- [An emulated network](decisions/an-emulated-network.md): Benchmarks on one machine can have delays and limited links.

## Tried, and not in use

- [Hedged commits](decisions/hedged-commits.md) won in the simulation and lost on separate machines, so they are off by default.
- [Real-time priority for searches](decisions/first-hits-at-real-time-priority.md) was removed, since such a thread could spin for good.
- [Steering callers to the mount's core](decisions/steering-callers.md) was removed, and [serving a lone caller on its own core](decisions/lone-callers-core.md) was parked.
- [Lending the kernel attributes](decisions/lending-attributes.md) is kept only for files that have never been committed.

## Measurements

[The performance page](../docs/performance.md) has today's figures. [`measurements/`](measurements) has every run, among them:

- [Where the main job's time goes, at full size](measurements/where-the-time-goes.md)
- [The main job on separate machines](measurements/separate-machines.md), [on one machine](measurements/main-job-on-one-machine.md) and [on Ceph](measurements/ceph.md)
- [Shoal and other file systems](measurements/peers.md)
- [Kinds of search](measurements/kinds-of-search.md), [everyday tools](measurements/everyday-tools.md) and [Python](measurements/python.md)
- [The whole archive](measurements/archive.md), [compaction](measurements/compaction.md) and [extremes of size](measurements/size.md)
- [What the fixes of 0.3.0 cost](measurements/what-the-fixes-of-0.3.0-cost.md)

## Bugs

[`bugs/`](bugs) has a file for each bug, named by its id. Related bugs may share one, so search the folder for an id that has none. [`bugs/OPEN.md`](bugs/OPEN.md) lists those that are still open.

| An id that starts with | Is |
|---|---|
| L, S, W, H | Lost data or a stuck volume; a right gained; a wrong answer; a hang or a needless error |
| K | The kernel's own |
| N, F, G | Of any kind, found in 0.1.0, in 0.2.0 or since, and in 0.3.0 or since |
| D | Mostly one that began as a documented limit |
| U | One that began as a suspicion |
| T | A test that failed by chance |
