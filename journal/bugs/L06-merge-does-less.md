# L6: scattered deletions stopped merging, and the emptied volume stayed full

**How it showed.** Three nodes deleted a full volume's small files in no order. The log said `can't be merged`, and the space never came back.

**The cause.** A merge frees nothing until it is published. Which leaves it rewrote was left to chance, by the size of the *old* middle level. Once one merge had overshot that limit,
each later one had to rewrite more leaves than the reserve held. Taking fewer runs didn't help. Each of a job's sixteen writers also took a mebibyte at a time.

**The fix.** A job is told how many leaves there is space for, and the changes for the rest wait (`server/merge/affordable.rs`, `tree/deferral.rs`). One that fails anyway does a quarter as much.
Jobs that take no runs drain the middle level: when it has outgrown its limit on a full volume, when deletions wait for it, and at rest if its leaves are much beside the free space. The space to rewrite that level is *owed*, so deletions wait for the draining.
A writer takes a 128th of the pool at most.

**Tests.** The trial `empty-a-volume-of-small-files`, and `filling::` in the simulation.

**The cost.** Protocol 10: `MergeLimits::most_leaves`. Scattered deletions on a full volume go at the pace of those small merges.

An independent check timed each unlink of the trial at a load of 140, since the trial had run out of time twice at 200 to 400. None failed, none took more than about 0.1 s, and the median was 1 ms. So it was waiting for a core, and not for merges.
