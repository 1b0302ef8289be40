# F321: no signal ended a wait for a file lock during an outage

**Found by** an independent test of the core.

**How it showed.** A program waited in `flock`, and its node was cut off. It was still there 44 s after `kill -9`, so `flock -w` and `timeout` didn't work. 0.2.0 has it too.

**Cause.** A wait is withdrawn by asking the leader, since the lock may have been granted meanwhile. A broken connection ends it too. But with the first store out of reach, the node never gave its connection up.

**Fix.** If the leader hasn't answered within `leader_timeout`, the node hangs up. Its next hello doesn't declare that lock, which undoes any grant (`node/file_locks.rs`).
To return at once and unlock later would be wrong: the program may have taken the lock again by then.

**Test.** `lock-wait-outlasts-a-signal-in-an-outage`.

**Cost.** Such a signal takes a second, and its node connects again. A call whose lock has been granted, just as the lease ends, still waits for the lease, like any change that has been made (N14).
