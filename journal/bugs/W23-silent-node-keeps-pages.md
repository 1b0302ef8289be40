# W23: a silent node's kernel keeps stale pages and ends

**How it showed.** With a node and its warden both stopped, a mapping there still held what another node had overwritten. Ends of open files went stale in the same way, and in two narrower cases.

**Cause.** A silent node's locks pass on by a timer, and its kernel asks nobody.

**Mended: a writer that dies during a notice.** Its locks passed on after a lease, though a follower's kernel still lacked the size. Another node could then show an end that a later `sendfile` missed.
The leader now sees a notice through whatever becomes of its sender, and doesn't fence a node while one of its sizes is untold. That ends at `absence_timeout` or an eviction, since the follower may need one of the dead node's locks. A stand-in then keeps the lock of that file alone, until the notice is over (`sizes::no_node_shows_a_size_that_a_follower_lacks_though_its_writer_has_been_fenced`).
The test is `sizes::no_node_shows_a_size_that_a_follower_lacks_though_its_writer_is_gone` in the simulation. It costs other nodes the follower's delay, which they would have waited out for a living writer too.

**Mended: the leader dies too.** The notice went with it, and a follower that hadn't yet heard kept the old end for good. A new leader that misses a node now has every follower take in the committed sizes of its open files,
which the leader reads with no lock, before it fences that node (`server/members/retelling.rs`). The test is `sizes::no_node_shows_a_size_that_a_follower_lacks_though_its_writer_and_the_leader_are_gone`.
Such a failover costs a read for each followed file. If a follower needs a lock to take a size in, as for a setter that it can't see, no lock is granted until `absence_timeout`.
Holding each commit back until its sizes are told would need none of this, but a follower that needs one of the writer's locks would then wait for that very commit.

**Mended: a warden that is late.** We had argued that a machine without power and one whose daemons are stopped look the same, since neither sends anything. That was wrong: the second one's kernel still acknowledges TCP.
So each warden now has a connection of its own to the leader (`fuse/vouching.rs`, `server/members/wardens.rs`). While a node is silent the leader sends small probes there, and once the lease is over it asks whether the kernel is clear.
The node isn't fenced, and no larger size counts as told, until one of these:

- The warden says so. It has then dropped all pages and ACLs, seen every setter run, and made the open files endless, in that order.
- Its connection and its port have closed. A warden that exits holds them until its last drop has ended.
- A probe has gone unacknowledged for half a lease. That is known before the lease ends, so a loss of power costs no more than it did.
- The node is evicted, or `absence_timeout` passes.

That covers a warden that is stopped or starved, and one whose drop takes long because of thousands of mappings. A drop that waits for the file's list of mappings no longer counts as one that waits for a page.
It also covers a warden that may not lend priority: it waits until the thread has run by itself, and puts off the abort of a dead mount for that.
A leader doesn't step aside for such nodes, even if they are most, since they show that it isn't cut off.

A warden learns of a new leader from its node, and must run to connect. So it also listens at a port, which is in the journal, and the leader dials the warden of a silent node whenever it has no connection with it, as after a failover or a reset.
A kernel that accepts the connection counts like one that acknowledges. Where a firewall or address translation keeps the servers from that port, a failover still ends the wait.

We chose to keep all of the node's locks, and not just those of its open files. The leader has no exact list of those, and one would take a round trip for each `open`, first page and ACL.
The locks that the node holds are no substitute: they cover its directories too.

**Cost.** A node that is stopped with its warden holds up whoever needs any of its locks for up to `absence_timeout`, where it did for a lease. In a dead mount with a starved setter, calls wait as long before they fail.
An append waits up to a heartbeat longer for a paused follower. Each mount has one more connection, and its warden two more threads and a port. The protocol is 11, and format 9 has a record for that port.

**Mended: a notice that outlasts its writer and the leader's table.** A stand-in was lost in a failover, and there was none with spread locks, or if writer and leader died together.
A follower's hello now names the files whose sizes it has lacked for half of `absence_timeout`, and the leader keeps their locks until it has been told again. Before it fences a writer whose files its table doesn't show, the leader moves the locks to itself, so that every follower says hello.
It doesn't spread them while there is a stand-in. The trials are `notice-outlasts-*`. An eviction doesn't wait for any of this, which is known only from reading.

**Mended: an unseen setter through a lapse.** A warden withholds its word while a setter from outside its process namespace is listed, and the node strikes each off as it sees its mark, every 5 ms. That needs root.
A `chmod` that is long done holds nobody up. But a node that is paused amid such calls is waited for: beside a loop of `ftruncate`, an append took 59.8 s, against 4.0. The trial is `unseen-setter-through-a-lapse`.

**Mended: a warden that is killed.** The leader took the end of a warden's connection for a sign that all was dropped. A warden now says so before it ends of its own accord.
Otherwise its node lingers while its own connection is acknowledged, and for half a lease more. A new leader has no such connection, and goes by [the port](#a-killed-wardens-port).
If the node is killed too, as by `pkill -9 shoal`, the sentinel starts a last warden, which drops the pages of all open files and makes them endless before the abort.
The trials are `stopped-with-no-warden` and `mapping-with-no-warden`, which failed before.

**Not mended.** Each has a trial that is expected to fail.

| Trial | Why |
|---|---|
| `suspended-and-cut-off` | Here the old argument holds: the leader gets the very same packets as from a machine without power, which is none. To wait for the one is to wait for the other. We built that too: the trial was then right, but a write to a file that a machine without power had mapped took 60.0 s, against 3.9 now and 4.1 before. The documents promise a lease, and the page still goes stale after those 60 s |
| `suspended-for-too-long` | With every store and a server in reach, every call must end. A warden may stay stopped for ever, so some bound must pass the locks on. An operator who prefers to wait can raise `absence_timeout` |
| `mapping-with-no-guard` | Only a holder of the mount's connection can drop its pages, and none is left. However many we add, one signal to their cgroup kills them all. The pages stay for as long as the program likes, so no wait would do |
| `unseen-setter-on-a-detached-mount` | With no way into the mount, nothing shows that mark. We took the bound of ten seconds out, and an append then hung though the caller had long since run. We also held the mount from before each such answer until its mark was seen. The trial then passed. But with no fault at all, `umount2` right after a `chmod` gave `EBUSY` 12 times in 12, against none, and a `chmod` took 1.5 ms, against 1.1. So that was undone. A copy of the mount won't do, since `umount` would then return without saving. To hold it only for files that are open, and have their `close` wait, wasn't tried: it would miss a file that is opened later |
| `unseen-seeker-beside-a-waiting-call` | Such a thread is seen to be done only by the inode's lock, whose next holder may be waiting for the writer. We took the bound of 250 ms out, and appends deadlocked with a loop of `lseek` and one of `setxattr` |

An `lseek` that sleeps at a page is known only from reading. The trial `seeker-at-a-page` aims at it, and passes: the kernel drops pages only for an answer with another size than its own, and the trial couldn't bring that about.
A follower has no pages during a notice but those whose reads wait for the writer's lock, so to wait for that thread would be a deadlock.

**Tests.** The trials `suspended-mapping`, `suspended-through-a-failover` and `multiplied-mapping`, and `e2e/posix/wardens.py`. All failed before, except the one that shows that a machine which answers nothing isn't waited for.

## An independent check

**Held.** How long another node's write waited, in seconds, with the default lease on a loaded machine. Each was run once, beside the build from before.

| The node | Before | Now | With a failover, before | Now |
|---|---|---|---|---|
| Is killed | 3.8 | 4.0 | 5.0 | 5.2 |
| Is killed with its warden | | 4.0 | 5.3 | 5.1 |
| Is stopped | 3.9 | 3.9 | 5.1 | 5.3 |
| Is cut off with its warden | 4.0 | 4.1 | 3.3 | 3.6 |
| Is stopped and cut off with it, as by a loss of power | 3.7 | 4.1 | 5.1 | 5.3, and once 9.6 beside 240 mounts |

A follower with a setter that it can't see did not hold a failover up (5.3). Two minutes of `shoal bench faults` at 240 mounts had no wrong answer and no loss, and the longest stall was 7.1 s, against 11.2 before.

**A cost that wasn't recorded.** If a node is stopped with its warden and the leader dies, the new one doesn't know that node's locks. A write to an unrelated file waited 61 s.

**Broken, and mended.** Each has a test in `e2e/posix/wardens.py`, which failed before.

- Any user could map the last page of an endless file. On a paused node that page stayed locked, and the warden's next call waited for it, so it never answered the leader. That call is now left behind on a thread (`fuse/endless.rs`).
- Any user could listen on the port of a killed node's warden, and pass for a stopped one: 59.8 s. The leader no longer dials a warden that has closed its connection. One that it didn't see go, as in a failover, can still be posed as.
- Strangers' handshakes ran at the node's real-time priority, above that of the sweep. They now have an ordinary one.

The mends for a notice that outlasts the leader's table and for an unseen setter came from this check. A later one read them and ran their trials, and found no fault.

**Only read:** the systemd units, which keep nobody from the port, and the sweep's test of what a drop waits for.

## A killed warden's port

**How it showed.** An independent check stopped a node, killed its warden, and had the locks move or the node's connection reset. A mapping was stale after a lease.
And an independent tester killed a node and its warden with 64 MiB mapped 2,500 times, and the mappings were stale in 4 runs of 4.

**Cause.** Once the warden was dead, the node's own connection was the leader's only sign that the kernel still had pages. A stopped node makes no new one, and a killed one has none while the sentinel's warden works.

**Fix.** The node makes the socket of the warden's port, and it, the warden and the sentinel all hold that (`fuse/port.rs`). So the port is open for as long as any of them lives, unless a warden has finished and closed it.
The leader now dials every warden that didn't take its leave, and an open port counts as it does for a stopped one. No message has changed.
Since the sentinel's warden is now waited for, it also waits for a starved setter that it can't hurry, for a minute at most.

**Tests.** The trials `killed-warden-and-moved-locks`, `killed-guards-and-a-failover` and `many-mappings-and-a-killed-warden`, and `a_starved_caller_gives_a_dead_mount_no_false_end_though_its_warden_is_killed_too`. All failed before.

**Cost.** Those waits last until `absence_timeout` at most, where they ended with the lease. A new leader also waits for a stopped node whose warden has had to abort the mount. Any user can take the port after all three have been killed, and be waited for.
Where a firewall keeps the servers from the port, nothing is gained.

## An unseen setter on a dead mount

**How it showed.** A thread outside the node's process namespace starved in `fchmod`, and the node was killed. When the thread ran, it put the old size back, and reads stopped there for good though another node had appended.

**Cause.** The warden can't see such a thread, and so aborted the mount and let the locks go. We had argued that it has no choice, since to read the mark takes a request that nobody would answer. But the warden can answer that itself.

**Fix.** Every setter holds a lock in the kernel until its answer is in: the file's, or its directory's if it makes the file. The list of open files now says which. If an unseen setter is listed when the node dies, the warden puts the abort off and takes that lock after it (`fuse/last_setters.rs`).
Meanwhile it fails every request, so no call hangs, except that it lets its own thread into the mount. It then makes the files endless again. The sentinel's warden does the same.

**Tests.** The trials `unseen-setter-on-a-dead-mount` and `unseen-setter-and-a-killed-warden`, which failed before. The second also kills a node amid calls that don't starve. No trial starves an unseen creator: its `open` fails on a dead mount anyway.

**Cost.** Such a node's locks stay until the thread has run, or `absence_timeout`. It takes root, a way into the mount, and Linux 6.9.

## An unseen seeker

**How it showed.** A thread outside the node's process namespace starved in `lseek` for over 250 ms, and showed an end that another node's kernel lacked.

**Cause.** The node waits for the inode's lock, and gave up after that time in case the next holder was waiting for the writer.

**Fix.** Such a holder waits in a request, or for one. So the node now gives up only if some request on its mount has been waiting for 250 ms, or it has no way to the lock, or after a minute (`fuse/seekers.rs`).

**What is left.** A `stat` of that file, which waits for the writer too, can't be told from the check of permissions that `setxattr` makes under the lock. So any call that waits still ends the wait.

**Tests.** The trial `unseen-seeker-starves`, which failed before. `unseen-seeker-beside-a-waiting-call` is expected to fail.

**Cost.** Such a thread holds other nodes' appends up for a minute at most.

## Afterwards

The time limits above [have since gone](W23-no-time-limits.md).
