# H253: a leader whose log blocked kept the lead and served nobody

**How it showed.** An independent tester of the operator's tools found it. The leader's standard error was a pipe that nobody read. From its next line on, every call on every mount waited, beside a healthy standby.

**Cause.** Whichever thread logged wrote the line itself. A session's thread blocked there, while the heartbeat went on from another.

**Fix.** A store, server or mount hands its lines to one thread (`cli/log_queue.rs`). Whoever logs waits up to 50 ms for its line, so a healthy log is complete even after a kill. After one such wait in vain, nobody waits until the log has caught up. Beyond 1 MiB, lines are dropped and counted.

A pid file, a warden's log, a panic's message and a process's last error are still written directly.

**Tests.** The trials `leader-whose-log-stalls` and `standby-whose-log-stalls`, which fail without the fix.

**Cost.** One more thread in each process. A log that stalls can lose lines.
