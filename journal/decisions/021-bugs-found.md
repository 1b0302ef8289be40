# Bugs found

## Damage and hostile input

These were found by reading the code against [the table of damage](../../docs/troubleshooting.md#damage), unless it says otherwise.

- **A read that failed with `EIO` ended the leader, a recovery or the checker.** Only mismatches counted as damage. The
  volume now reads such a request a sector at a time, and gives zeros for the bad ones, which then fail their checksums.
- **A merge gave keys up for good after two reads in a row.** With read errors as damage, a disk's bad moment would have lost
  synced files. The same loss must now persist for `damage_patience`.
- **A gap in the journal longer than one batch passed for its end.** Recovery looked only 8 MiB further. It now reads the whole
  ring, which took `shoal up` from 164–205 ms to 313–413 ms (five runs each, on a busy machine). Every failover paid that, until [49](049-the-journals-horizon.md).
- **A damaged label was never repaired.** Recovery now rewrites it.
- **A damaged chunk or sorted file stopped its lane, and in the end all writers.** The index is frozen and rebuilt from the inodes.
- **A damaged free tree stopped all settlements.** It is rebuilt from everything else.
- **A damaged last leaf lost all inodes to come.** The main tree now knows its last inode. The page also leaves the tree: left in,
  it failed reads of its neighbours, and took over their keys when they were emptied.
- **A node went on creating files in lost keys,** from its cache and its unused inode numbers. It now drops both.
- **Once anything was lost, no merge was held to its ledger.** Now only a round that drops changes is excused.
- **A damaged run of 10 files failed 53** (found by the damage tests). Reading ahead consulted runs that touch only later keys.
- **A broken node could** free a checkpoint's space, overflow the backlog's count, or declare locks on inodes that nobody had, so
  that granting numbers looped for ever. **A broken server could** crash a node with a reversed range. All are refused.
- **Any user could make a mount hold 1 MiB for each open directory,** and send the server a search for 200,000 tags. Both are bounded.
- **Under a lax umask, anybody could rewrite the manifest of `shoal up`,** which names the program that it runs.

After these fixes, 4.3 million coverage-guided inputs to the decoders, 2 million mutated samples, 400,000 mutated records and
22,000 mutated live messages found nothing more.

Later: **a flood at a port for metrics could take hundreds of MiB in the kernel,** while the process stayed small ([53](053-a-port-for-strangers.md)).

## Through several mounts

Each has a test in `crates/cli/tests/e2e/posix/` that fails without its fix.

- **Opening a name that another node kept replacing failed with `ESTALE`.** The kernel tries again only once. After a stale answer, that
  thread's lookups now also open what they find.
- **A revoked ACL stayed in the kernel.** We took ACLs to run out with the attributes, but they have no timeout. They are now a promise of their own.
- **A mapping showed old data after another node's `write` had returned.** A page fault that waited for the lock held a page that the recall was
  waiting to drop, so the recall gave up after 250 ms. It now leaves such pages out, and waits for the rest. Four nodes storing through mappings
  of one file hadn't finished after 240 s; they now take about 35 s on the same busy machine.
- **A file's former owner could `chmod` or `chown` it,** and its new owner couldn't (found by comparing random calls with a local directory). The kernel doesn't
  refresh attributes for that check. The mount now checks again, and a `chown` takes the file's names out of other kernels.
- **Renaming a directory that another node had moved failed with `ESTALE`,** every time. Our first fix revoked the old name, and five of ten
  further seeds still failed: an open file beneath the directory keeps that name alive. The mount now also looks up the new name itself, between the kernel's two tries.
- **`fstat` of a directory or FIFO that was removed while open gave `ESTALE`.** The mount keeps their attributes until the kernel forgets them.
- **A node killed while it was revoking pages never died,** and its mount hung. One thread waited in the kernel for a write that only the node
  could answer, and kept `/dev/fuse` open. A sleeping shell now ends the connection.

One was found by reading, and has no test: **on Linux before 6.18, `syncfs` saved nothing and `mount` didn't warn.** A block device doesn't help there.

## Outside suites

Both pjdfstests, `fsx`, `fio`, `dbench`, `stress-ng`, `rsync`, `tar` and `git` found nothing. These are from [xfstests](../../docs/internals/conformance.md).

- **A store through a mapping could undo a `write` to another byte of the page** (generic/346), on one node. The kernel drops a
  page before a direct write and after it; one faulted in between was written back whole, with the old bytes. In a tight race
  it lost 2 to 29 of every 4,095 writes. A page that is written back now skips what was written since it was read.
- **`stat` showed set-ID bits for a while after a write had cleared them** (generic/355). After a write the kernel forgets a
  file's size and times, but not its mode. The attributes of a file with those bits are no longer cached.
- **A file handle went stale once the kernel had forgotten the inode** (generic/477). The mount now looks inodes up by number.
- **`fstat` failed on an open directory that a rename had replaced** (generic/035). It was deleted at once, open or not.

## Real processes under faults

- **A node that was cut off went on showing its mapped pages,** for as long as the partition lasted, after other nodes had written and
  synced over them (found by trying each promise against each thing that the kernel caches). Pages and ACLs were revoked only by
  a recall, which can't arrive. They are now also revoked when the lease ends. A paused node still can't do it.
- **The leader served calls from a connection that their node had replaced** (found in the log of a run at 240 nodes: "commit 108
  follows 109"). When a partition healed, the old connection delivered what it still held. The commit's counter made that harmless, but a
  request for space would have been granted to nobody's knowledge until the node left. Such a connection now ends at its first call.
- **A node that was asked to stop refused every call except a sync,** which succeeded until it had left (found by `shoal bench faults`,
  in both of the first two runs that sent SIGTERM). Nothing was lost in those runs, but the sync vouched for a mount that was
  refusing changes, the kernel's write-backs among them. It now fails too.


## Found by 100,000 seeds, and by the main job at 240 nodes

| Bug | Found by | Root cause | Fix |
|---|---|---|---|
| After a power loss the checker called a sound volume damaged | 3 seeds in 100,000 | The crash tore a copy of the superblock, which looks just like rot | The journal says when a superblock is being written; only then is a bad copy excused |
| "No space" on an empty 2 PiB volume | The first run with 240 mounts | A borrower gave up after three settlements, though each had refilled the pool and other nodes had merely got there first | Only settlements that find little count |
| The leader froze for 4 s, and was deposed | The second | Each of 480 waiters for one directory was compared with every other at each of 240 releases | Overlapping requests queue in plain order, and only the first recalls |
| Deleting another node's new file took a second | The same | We waited to revoke attributes of an inode that the kernel had already dropped | The node counts lookups, and a forgotten inode needs no revoking |

## In the simulation

The rates are of random seeds, with the code and the faults as they were then.

- **Two nodes held one lock, and a synced change was overwritten** (3 seeds in about 10,000: a wrong link count, a missing name, an
  unbalanced merge). A node's hello waited at the port of a server that won an election but never led. Terms later that server
  did lead, read the hello, and took its old list of locks for the node's declaration. The leader now speaks first, so no hello is
  older than its term. With TLS, the handshake had hidden this. A declaration that clashes is now counted, and fails a run.
- **Listing the spilled attributes of a busy directory never returned** (one of the first 100 seeds). Under a joint lock a read from the disk
  covered one key, so a scan crept on a byte at a time. Only reads that could meet other nodes' stamps are now cut short.
- **A node couldn't use a file that it had open and another had unlinked** (seen as 1 hang in 8,000). The deleter asked for the
  file's `Open` key and its body in one request, which waits for the last close, and every use of the body queued behind it. The
  `Open` key is now always asked for alone. For the same reason, opening a file no longer queues behind its deletion.
- **A full volume could never be emptied** (3 in 20,000; 5 in 400 that all fill their volume). Compactions cut their small, lasting
  outputs from the reserve's large extents though crumbs were free, and a deletion's run needs a large extent. Those are now a
  last resort, and a pool that is low on them keeps crumbs at hand, however few the settings allow.
  Our first fix made it 24 in 400, and so showed the next.
- **The journal could fill for good.** A checkpoint that needed a larger area waited for a settlement, whose record waited for the
  checkpoint. It now takes what is at hand.
- **A node whose second disk came back empty or rolled back failed reads for ever, but never ended** (a named test), so nothing
  would have mounted it afresh. It now ends when any disk has failed for good.
- **A healthy node was fenced when the leader and the store lost power together** (a named test). It took five seconds and more to
  give up its dead connection to the store, by which alone it can find a leader. A control link now waits two seconds less.
- **`leave` failed although everything was committed,** if the node was fenced on its way out (1 in about 3,000).

**Reading everything back took longer than the audit's 180 simulated seconds** (seed 1083843, one in 100,000: no caches, tiny pages, a slow
network). Every answer was right. A read went on into further leaves for items that nobody had asked for, up to 1,024 of them after a look at a
directory's stamps. And a full cache of items dropped even what had just been read, so each of a file's six or so calls descended the tree
anew. Reading ahead now stops with the last leaf that is needed, and the cache keeps its four latest fills, even if it is set to hold nothing.

| Seconds to read back, in the 283 seeds of 1,000,000 to 1,099,999 with the slowest settings | Median | 90% | 99% | Most | Seed 1083843 |
|---|---|---|---|---|---|
| Before (dfd89c5) | 7.4 | 59 | 131 | 178 | 178 |
| No reading beyond the leaf | 5.5 | 36 | 78 | 151 | 151 |
| And the latest fills kept | 3.1 | 15 | 39 | 47 | 43 |

At first we had changed the test. We gave each call that deadline instead, and then also bounded the time beyond a second
a call. An independent review found both weaker: a bug that made every call wait out a short timer would pass. The first limit is back.

## Known from reading, and fixed later

Each has a test that fails without its fix.

- **A call for space that was sent again got a second grant,** and the first was of use to nobody until the node left. A call now says how many
  grants the node has heard of, and the accounts keep each member's last.
- **A fenced node ended although it had lost only the reaping of orphans,** which their items on the disk would have had somebody do again.
  It now drops that work and joins again.
- **Deleting on a full volume needed a free extent of 260 KiB.** With half the volume free in single sectors, the ninth node to delete got
  "no space": the others held what was left of the reserve's large extents. Failing those, a deletion's commit is now written in pages of
  256 bytes, into crumbs. An item that is larger than a sector, and a merge's pages, still need a few sectors in a row.
- **Deleted tags stayed in the index until new ones pushed them up the tiers.** An index in which half the entries would cancel is now merged
  into one file, once no tag has changed for 6.4 s.
- **The format had changed, and its version hadn't.** It is now 2, and a volume of version 1 is refused by name.
- **`shoal bench ingest` exited 0 though a server had crashed.** A process that it started and that panics, aborts or faults now fails the run.
  One that is killed doesn't.

**`a_run_notices_files_that_lost_their_tags` failed once,** in a full run of the tests: the benchmark exited 0 while a loop was meant to be removing
its tags. That run kept no report. Its replacement stops the benchmark, so that the audit can't begin, and spoils just five files, with any error shown.
An independent review found that **the test was wrong, and its replacement is stricter:**

- The loop removed nothing until `find` had walked 2,000 directories. With 24 busy loops on its two cores, the old script exited 0 in two runs of three. In
  both, the first removal began after the benchmark had ended. In the seven runs in which it began earlier, if only by 0.4 s, the benchmark failed as it should.
- The replacement asks for the same verdict on 5 spoiled files instead of up to 300. Under that load it held in eight runs of eight. The benchmark
  also noticed each of the five files alone, by 61 to 70 wrong answers. So nothing suggests that it had missed any.
- It must still stop the benchmark within three seconds. If it doesn't, the test can fail wrongly, but can't pass wrongly.
- `a_run_notices_files_that_vanish` is unchanged. It deletes as it walks a small tree, and held in eight runs of eight under the same load.

**A new owner was refused after a `chown` on another node, and a paused or dead node's mapped pages and ACLs could be read stale.** Random
operations found the first and an independent check the second. [16](016-what-the-kernel-keeps-for-ever.md) has the causes and the fixes.
Attacking those fixes, the same check found two holes, each of which now has a test that fails without its fix:

- **A former owner could set a file's times to now,** with no right to write, if the call was made while its node was paused. The node checked again
  only what needs an owner. It now checks this too, by mode and ACL.
- **A file held only by `O_PATH` kept its old owner** on a node that had been paused and fenced during the `chown`. On waking, the node refreshed
  only open files, directories and special files. It now refreshes all that the kernel has.

**The first form of that fix made `set_attr` wait after it had taken effect,** and so return attributes that were out of date, and promise them to the
kernel. The simulation found it in 52 of 1,000 seeds. The change is one step again, and the wait is another, which the mount makes.

**A test stopped reaching its case.** To have a compaction resumed, it cut the leader's power at each of its first 16 messages, and a slice was published after
about 15. A faster path for locks added a message, and the test failed its own check that anything had been resumed. It now cuts at each of the first 32,
the old 16 among them, and asks for eight resumptions instead of one.

**A test damaged the wrong block.** It wrote a file line by line and spoiled the first copy of a line on the disk. On a crowded machine a commit came while the
file still fitted its inode, so that copy was in a run, and the checker rightly named three problems instead of one. It now writes whole sectors.

An independent review found those two changes as strict as before. It found a third slightly looser: the test of a paused node's kernel cache had come to
take any page fault for a call that waits on the node, and so could resume the node early. Only the test of mapped pages does that now.

`shoal bench faults`, once it read through mappings, found two more ([22](022-faults-under-load.md)):

- **A node that was stopped with SIGTERM could leave mapped pages stale for good.** It began to revoke them, but left at once and forced its
  unmount, after which the kernel drops nothing. It now waits for the revocations before it leaves, and has the warden sweep before it unmounts.
- **A node's kernel could hide a change that another node had already seen,** while the `write` or `utimes` that made it had yet to return. A recall that
  left a shared lock revoked nothing. It now revokes mapped pages and attributes that those calls have outdated. A loop that aims at this saw 235 of
  1,847 mapped reads and 1,481 of 2,547 `stat`s behind before, and none after.
  That fix missed the size after a `write`, which a test with a starved writer then showed, and neighbours that were given up along with the recalled range. Now
  every stored inode counts as outdated. So does a name that is renamed or removed, for which a recall waits until the call has ended. We could not make
  this kernel show a stale name, with or without that, so its test only shows that the wait ends.
**Rewriting the mount's `read` for reading ahead dropped the call that tells the warden of mapped pages,** so a paused or dead node's could be read
stale. The fault test and the two tests of such pages failed before the change was merged. The call is back.
**A dead node stalled writers that had no need of its locks,** and the main job struck too late to show it on a crowded machine.
[35](035-stalls-under-faults.md) has both. **Guessing names kept serial names from being seen as a series;** a comparison of rates found that, and
[34](034-one-directory-for-all.md) has the fix.
**Searches and cold reads grew with the backlog,** tenfold at 10,000 runs. `bench ingest --hold` found it, and
[31](031-a-backlog-that-costs-little.md) has the three causes.

**A slow search for a range could be starved for good** by compaction. Rehearsing the 50 GB scan found it, and
[42](042-a-range-that-cannot-be-starved.md) has the fix.

**A node that filled one large directory grew without end.** The benchmark's record of memory found it. The cache never let go of the
range that it had read last, which was where the new names went. It now does once that is overgrown ([33](033-random-names-and-the-cache.md)).

**A mass deletion of scattered sectors grew the leader without limit,** and made a failover take 17 s ([50](050-a-hundred-million-fragments.md)).

## Changing a cluster

- **A server that was stopped while it took over kept the lead.** The others had to wait out `leader_timeout`. The test that replaces every server sets that
  to an hour, and hung on a crowded machine. The server now resigns if the disk names it.
- **A node that was cut off from one store, but not from the first, kept its locks for ever.** It stopped its heartbeats as it should, but then
  suspected its connection and made another, and a hello counts as a heartbeat. A scenario with an added disk showed it. The node now says no hello either.
- **`umount` returned before the node had committed.** The commit followed at once, but a machine that was turned off next could lose it. Found in
  writing the guide's last step. The node now syncs before it answers the kernel's `DESTROY`. Its test then failed once, most likely because another test
  had made a mount namespace at that moment: with a copy of the mount there, the kernel sends nothing, as a trial showed. The guide says so, and the test has a namespace of its own.
- **A store of another protocol version passed for unreachable,** so `--wait` waited for ever with the wrong advice. It is now refused.
- **A test could miss the moment that it was looking for.** It copied the disk every 5 µs of simulated time, to catch each superblock before its flush.
  Under one schedule a flush came sooner. It now looks after every step of every task, with the same seeds and assertions.
**A directory could not be found in one that used to be beneath it.** The eight nodes' shuffle failed with `ELOOP` once in 25 runs on a very crowded machine.
We had documented that error as the price of racing moves, but it needs no race: hold `a/b` open, let another node move `b` out and `a` into it, and look for `a`
in `b`. The kernel sees a loop until somebody happens to look `b` up. The mount now sees that coming, and has the call tried again after looking up the
whole path itself. The case has a test of its own.

**The simulation's watchdog took starvation for a hang,** twice, when the machine had several times more work than cores. Both seeds passed on replay.
Its two minutes no longer count time in which the seed's thread was waiting for a core.

**A path through a directory that another node had moved gave `ESTALE` while any other file was being renamed.** The third independent check found it, with 103 to 130
failures in 300 `stat`s. To move its name for a directory the kernel only tries the lock that every rename between directories holds, so the lookup that we make
to prepare the second try failed as the first had. We now repeat ours for as long as renames or lookups are under way, and for every thread that meets the
directory until then, not only the first.

## At three billion files

- **Freed leaves stopped being reused, until a store's own disk was full.** The pool had filled with crumbs that fit no leaf. Nothing was lost ([48](048-space-that-was-not-reused.md)).
- **A full cache dropped the pages that a search had just read ahead,** so a rare tag AND a huge one took a round trip for each file ([46](046-filling-the-archive.md)).
- **Not fixed:** a store hangs up on some handshakes when thousands of nodes start at once ([47](047-ten-thousand-nodes-and-a-trillion-files.md)).

**That fix gave up too soon.** The check, repeated, had the other rename wait out a paused store, and got `ESTALE` after a second or after ten. Time in which any lookup or rename is
held up no longer counts.

**A mapped page could be read stale if its node was slow to fetch it.** An hour of faults at 240 nodes had one such read in 14.6 million calls. A node that was cut off from the
store took 5.7 s to fill a page, which the kernel keeps locked, and so can't drop. The recall gave up waiting after a lease, others wrote the file, and then the old contents arrived. The
drop followed at once, but a second reader came in between. Now a fetch that took over a quarter of a lease, or outlasted the lease, is looked at again under the lock. We didn't take the simpler rule,
to look again after every fetch, because a busy writer could then starve a reader. A node that is *paused* between that look and its answer can still leave the same few microseconds open.

**A node that was evicted while it joined, joined again.** It had been welcomed, found the disks closed to it, and asked for a new incarnation without asking what had become of that one.
It now asks. One that gives up before it is welcomed never learns its number, and still joins afresh.

**Mapped pages behind one that waited for a store stayed stale,** for up to 22 s, in 7 trials of 7 by the check that followed ([22](022-faults-under-load.md)). The drop blocked on the
waiting page, which no longer counted as being read once its contents were decided, and the recall gave up after a lease. A page that is late now counts as being read again, so
the drop goes round it. The same trial then had no stale read in 5 rounds. A test now pauses the store under a page fault, and waits for a later page to go.

**`copy_file_range` and `fallocate` on a file opened with `O_SYNC` saved nothing.** Found by reading; a node killed straight afterwards lost both. The kernel passes the file's
flags only with a write, and Go's `io.Copy` and Rust's `io::copy` choose `copy_file_range` unasked. The handle now carries the flag, and the test of every form of sync has both calls.

**`shoal check --dir` refused a volume that had been given a disk.** It reads the stopped stores' directories, and had no way to one that is known only by its address.
It now asks that store, and says so if it isn't running.

**A starved renamer still brought `ESTALE` to a path through a moved directory.** Its test failed once on a crowded machine, and then in 8 runs of 10 beside 30 to 100 busy
loops on its two cores. Each time that we logged the reason, we had seen no sign of a renamer for a tenth of a second, and concluded that the caller itself held the kernel's lock. The renamer
held it, and was waiting for a core. We now wait 3 s, about as long as a node can be starved and keep its lease, and 3 such runs of 3 pass. It is still a time limit, since the kernel doesn't
say who has the lock. When it is the caller after all, which happened twice in 3,200 calls of eight nodes shuffling six directories, that call takes the 3 s.

**`fsync` succeeded on a file that had been freed.** A node that was fenced with all its changes committed joins again. But a fence ends its hold on open files, so those with no name, unlinked or
made with `O_TMPFILE`, are freed as if it had died. Reads gave `ESTALE`, while a sync found nothing to commit. We weighed three answers:

- *End the node,* as when it held file locks. It can't know of a file that another node unlinked, so that case would remain, and every other program would lose its mount.
- *Keep such files for a while.* That delays the space of every dead node, and still needs an answer for a longer pause. It would also seldom help: a program that is
  writing one has uncommitted changes, and those end the node anyway.
- *Fail every call on the file, the sync too.* We chose this. Our first version looked only at files that were open at a known fence, and its test caught a sync that
  returned before the node had heard of it. Without a lease, `fsync` now waits for one. The Python package's `write` tries again if it still has the contents.

**The end-to-end tests failed five at once, and on other runs other ones.** The log of that run is cut short. They ran 32 clusters at a time on one disk, straight after the build, and
something waited for the disk in three quarters of each second. Freezing that disk for up to 15 s at a time failed two of the five again; 1.5 s failed none. Neither gave a wrong answer. In one the benchmark gave up
on a leader's status after 6 s, and now says so and asks again. The other expects a backlog to shrink within its 12 s. For the other three, a stall is our guess. Now a test has about three cores, and its
cluster is in memory unless it injects faults. We had first moved most of those too; an independent check objected that a flush then takes no time, and they went back. Some that kill or pause a process did not:
those of `watch`, `fill` and `compact`. Two more tests were simply wrong, and passed by luck: one assumed that no lane would merge its
files before `shoal compact` did, and one that four grants in a row are never on the same disk.

**Each short slice of a compaction read up to 4,096 entries of a common tag,** and dropped what it had no room for. With slices of two, a few seeds in 100,000 missed the
deadline for draining. Slices of the default size hardly noticed. A slice now gathers what it can take, and the next is written while it is published ([20](020-the-simulation.md)).

**The test of losing power as a disk is added reached its rarest case by luck,** and failed for want of it under one set of seeds in 25. It now makes three times as many runs.
**Any broken pipe made `shoal` exit with 0,** not only a reader of its output that had gone. Found by reading: a benchmark whose worker had died could have ended in silence.

**Mapped pages stayed stale behind read-aheads that the kernel hadn't sent,** for 7 s in an independent check's trial, on a node that was cut off from its store. The kernel keeps only 1,024
requests in the background, but locks the pages of the next before it queues it. Our drop can go round only the pages that we know of. A deeper queue would have moved the threshold to 65,535. Instead the
kernel now waits for each read of pages, so we hear of all. That costs a lone reader 37% of its speed through `mmap` and 22% through `sendfile` (915 to 576 MiB/s, and 1,024 to 798; medians of nine, run alternately on a
quiet machine). `read` is unaffected. Our first test for this passed without the fix, because the warden dropped the pages; it now pauses the warden.

**A page that was read again in the last eighth of a lease was never dropped,** if its node was then paused: 4 trials of 4 by the same check. The warden dropped pages a little early, once, and the node
could still bring them back. It now drops them at the very end too, and hears of each renewal before the kernel gets a page that was read under it.

**A drop that nobody waited for could stay stuck.** A recall doesn't wait for a file's pages while the kernel is truncating it or writing it back, and then we forgot the drop. A fault that waited for a store stopped it
halfway, for 6.5 s in that check. Such a drop is now started again, round the fault.

**The warden could spend all its threads on one file,** if a thousand faults waited on it, and then end the mount with other files' pages still mapped, for good. The same check found it. Each file now gets its whole drop first.

**A node that was slow to leave unmounted its successor.** After `umount M; mount M` the new mount often has the old one's device number, by which the old node knew its own. Programs then wrote to the bare
directory. xfstests met it in two of its first four tests. We now compare the kernel's unique number for the mount, and spare any that answers after our connection has ended.

**A node whose connection was aborted took that for an unmount.** It removed its dead mount, so that programs wrote to the bare directory, and exited with 0, so that nothing restarted it. It now
leaves the mount and exits with an error. What we had first noticed, that it stays alive for a while, is right: it waits for the stores in order to commit, and then for its promises to run out, a lease
at most, since it can no longer revoke them and the kernel still answers from its cache.

**`shoal bench faults` overlooked a crash in a process that was being stopped,** by a fault or at the end. It now fails on those too.

**A lookup that we answered with "stale" stayed counted,** and leaked an entry of a map. So did a `create` that found the name taken and couldn't open the file. Nothing outside shows the count, so this has no test.

**The checker didn't hold the main tree's own keys against its recorded end,** beyond which readers don't look. The volumes that its tests forge had never had an end.

**The test of held work expected a backlog to grow and shrink within 12 s.** It now counts the backlog after each commit, and waits until it has drained to nothing.

**A test that paused a busy node could wait for ever.** It waited for every thread to stop, but the one that revokes names can be waiting in the kernel for a call that the paused node will never
answer: 4 times in 859 pauses under load. Such a thread can't run either, and now counts as stopped once another has.
**The warden waited for a second of silence before it ended a mount,** though the leader waits only an eighth of a lease. With 600 or 2,000 faults waiting on a node that was paused in its lease's last second, an
independent check read a stale page in 10 rounds of 10, for up to 0.85 s. It now works to a deadline, and never asks whether the node runs ([16](016-what-the-kernel-keeps-for-ever.md)).

**Clean pages among thousands of dirty ones stayed stale for a whole partition,** on a node that was running: 7 s in our trial. Its own drop waited for a write-back, which waited for the lease; the warden gave up
after 1,024 pages, and spared the mount since it heard from the node. **So did pages behind one write-back that waited for a store,** even with a good lease. Such write-backs are now held in memory and answered.

**`copy_file_range` and `sendfile` stopped at a size that another node had left behind, and `RWF_APPEND` overwrote its append. After another node's truncation, `sendfile` gave zeros as data.** See [17](017-the-end-of-an-open-file.md).

**A second `syncfs` succeeded after held stores had been lost,** since the first had taken the error. It now fails for as long as the file stays in use. An independent check found it.

**A node that had just removed thousands of names lost its lease, with no fault at all,** when another listed or removed the directory, and with it the removals that it hadn't synced. `mdtest` met that in 3 runs of 11.
The leader sent one recall for each of the 4,600 locks in the way, all alike, and for each the node went through every waiting recall and all its names, on the thread that also renews the lease. A holder now gets one
recall for them all, and of a directory's revocations only the last has it looked at again. The trial that had failed in its second and fifth rounds passed six of six.
With 25,000 names the *other* node then stood still for 3 s, six times in five rounds: to see that the directory was empty it read under each of its locks in turn, from cached pages, and so never let the thread go. An operation now
yields after its eighth read. There was no stall in three such rounds, nor in one with 80,000 names. Only the first fix has a test.

**A deposed leader denied a file that its successor had numbered.** It refused the lock from its own accounts, without asking the disk whether it still led, and a node whose lease from it was still running gave `ESTALE`.
The successor gives out numbers even while it waits for that node. Seed 549795842731 found it, the only one of 200,004 on that day's code. The leader now confirms first, as for a lease or a snapshot, and a scenario fails without that.

## Open

- **The warden needs time,** and is late with roughly 6 GB of pages to drop or 5,000 files that each have one waiting.
  [posix.md](../../docs/known-issues.md) has this, after the other ways in which a mapping can be stale.
- **A copy can still stop at an old end of a file** in [three narrow cases](../../docs/known-issues.md).
- **Nobody can ask for a damaged free tree to be rebuilt.** The runbook said that freeing any space would do it. In a tree of 21 pages, that held for one of the three that we damaged in turn. The other two
  stayed damaged through the deletion of 100 MiB, until we deleted the file that lay between their extents. Meanwhile the checker calls the volume damaged.
