# F144: during an outage, SIGKILL didn't end a program that held a lock

**Found by** an independent test of [N14's fix](N14-kill-during-an-outage.md).

**How it showed.** A program with an `fcntl` lock, as SQLite takes, was killed in `read`. The read ended, but the program stayed until the outage was over. So did those in `F_SETLK`, `F_GETLK` and `SEEK_DATA`.

**Cause.** A program's end closes its files, and that close waited for the leader to take the unlock. The other calls never looked at their callers' signals.

**Fix.** An unlock goes on without a caller that is killed (`Locks::outliving`). The kernel may give that owner's number to the next program, so later calls on the file's locks wait for it, as they do for a closed description.
A try for a lock is withdrawn, as an interrupted wait is. A test and a seek are dropped.

A second test handled SIGTERM by exiting, and SIGKILL then did nothing: Linux drops signals to a process that is exiting. So such a caller counts as killed.

**Tests.** `kill-a-lock-holder-during-an-outage` and `kill-an-exiting-lock-holder-during-an-outage`.

**Cost.** Each `close` allocates once more.
