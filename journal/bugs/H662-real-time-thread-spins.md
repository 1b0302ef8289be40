# H662: a real-time thread spun on a lesser one

**How it showed.** An independent test under stress traced it: on one core the prompt thread spun in tokio's `AtomicWaker`, while the thread that was waking it stood preempted.

**Cause.** Channels and the allocator wait for another thread's half-done step by spinning. A real-time thread never lets that one run. H663, a claim that once stood still on one core, fits this, but was never reproduced.

**Fix.** No thread of a node, warden, server or store has real-time priority. They have the shortest time slice and a nice value of -5 to -20, under which every thread gets a turn. The rationing of priority, the inheriting mutex and `--steer-callers` needed it, and are deleted with their tests; the flag is accepted and does nothing. One section stays real-time: the thread that lends priority to a caller must outrank it. It now neither allocates nor locks.

**Tests.** `mount-on-one-core-spins`.

**Cost.** On a crowded machine, replies and first hits wait for a processor again, and a nice value counts only within a control group. [Entry 30](../decisions/030-the-first-bottlenecks.md) and [the decision on first hits](../decisions/first-hits-at-real-time-priority.md) have what the priority had gained. But [the main job got no slower](../measurements/what-the-fixes-of-0.3.0-cost.md).

**Wrong guesses.** Giving all of the warden's threads one real-time priority would also end the spin, but anybody can keep its port's threads busy.
