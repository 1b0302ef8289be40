# T601: the benchmark's report missed what happened last

**How it showed.** `ingest::a_run_outlives_a_paused_leader_and_a_lost_node` failed once, on a slow machine. Its message was lost.

**A wrong guess.** The test demands a fence, which comes only if somebody needs the node's locks. But each of 40 runs with a struck node had one, for just that reason: 28 on crowded cores, and 12 that shared one core with twelve busy loops.

**Cause.** In one of those twelve the leader's log had the fence, and the report didn't. The benchmark takes the leader's counts from a status that it asks for five times a second, and it stopped asking as the writers ended.
Writers that wait for a fence end right after it, if their time is up. So the report could lack the last 200 ms or more, and with them the event that it was run for.

**Fix.** The benchmark asks once more when the work has ended. The test is unchanged.

**Cost.** One request. The counts of a run now reach to its very end.
