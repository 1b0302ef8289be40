# H101: a deletion on a full volume waits for a compaction that is held (open)

**How it showed.** An independent tester of full volumes filled one with files of 64 long tags, while compaction was held by `SIGUSR2`. Some deletions, each with a sync, then took 10 or 20 s. With two nodes all did.
The [documents](../docs/posix.md#space) say that a hold gives way to a deletion.

**The cause, by reading.** `get_space_now` first asks for an ordinary grant for its log. The leader doesn't take that for a deletion, so the hold stays.
But `is_room_coming` counts the space of the held chunks, so the leader waits out `PATIENCE` (`server/space/grants.rs`). Only then does the node ask for the reserve, which it gets at once.

**Test.** The trial `delete-under-a-hold` is expected to fail.

**What is left to try.** No fix has been tried. Held work should not count as room that is coming, as in `hurry_reclaiming`. A call that adds would then get `ENOSPC` sooner under a hold, so run the tests that fill a held volume.
