# D35: a description's lock got a false `EDEADLK`

**Found by** a review of the manual's limits.

**How it showed.** Two open file descriptions waited for each other, and one got `EDEADLK`, though another thread was about to unlock. Linux lets both wait.

**Cause.** FUSE doesn't tell such a lock from a process's, so the leader looked for circles among both.

**Fix.** After that answer the node reads its caller's call. If that is `F_OFD_SETLKW`, it asks again every 20 ms (`fuse/locks.rs`). For a caller that it can't see, either choice is wrong for some program, and an error is better than a hang.

**Tests.** `description-locks-get-a-false-deadlock`. `unseen-description-locks-get-a-false-deadlock` is expected to fail.
