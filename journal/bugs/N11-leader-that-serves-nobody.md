# N11 and N17: a leader that serves nobody, and a server that is ready too soon

Both trials (`leader-whose-log-blocks`, `server-is-ready-too-soon`) fail on `96f414a`, and passed already once
[H253](H253-log-that-stalls.md) and [W250](W250-ready-too-soon.md) had landed. The first now takes four of the cores that it is given, and not cores 0 to 3.

**What was left of N11.** The log was one way for a thread to stand still beside a beating heart. A pid file on a hung disk or a deadlock is another.
A leader steps aside when most nodes are silent, but the task that sees that runs on the locks' thread, and a new connection needs the main thread.

**Fix.** The heartbeat's thread asks each prompt thread, the main thread, and the mutexes of the roster and the locks for a sign of life
(`server/watchdog.rs`). After two leases without one, and 5 to 15 s in any case, it stops beating. To a standby that is a paused leader, so no new case arises. It counts looks and not time, so a pause of the whole process doesn't trip it.

**Rejected.** Tying the beat to each round of the members' watch: that round waits for every disk, so a dead added disk would have ended all leases.

**Tests.** `hostile::stalls`, which blocks the locks' thread.
