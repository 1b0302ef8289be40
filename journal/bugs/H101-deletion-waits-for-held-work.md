# H101: a deletion on a full volume waited for a compaction that was held

**How it showed.** An independent tester of full volumes filled one with files of 64 long tags, while compaction was held by `SIGUSR2`. Some deletions, each with a sync, then took 10 or 20 s. With two nodes all did.
The [documents](../../docs/internals/posix.md#space) say that a hold gives way to a deletion.

**The cause.** `get_space_now` first asks for an ordinary grant for its log. The leader doesn't take that for a deletion, so the hold stays.
But `is_room_coming` counts the space of the held chunks, so the leader waited out `PATIENCE` (`server/space/grants.rs`). Only then did the node ask for the reserve, which it got at once.

**The fix.** The leader keeps a request waiting only if it is a call's last hope, or for the reserve. And a deletion waits no more than a heartbeat behind another call's request on its own node (`node/space/mod.rs`).

**Test.** The trial `delete-under-a-hold`: 40 deletions take 1 s, where 12 took 50. The wait behind another call has no test of its own.

**On a slow disk** the trial fails without this bug. A deletion and its sync take about nine flushes on the full volume, so the 40 took 6 s with 20 ms added to each flush, and 34 s with 100 ms. With the disk in memory they took at most 1 s in 11 runs on an overloaded machine.
The volume holds 236 or 237 files. One failed run had only 78, so a stall of 8 s had ended its fill early. Its deletions took about a second each, where this bug makes a few take 10 or 20.
