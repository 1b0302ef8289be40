# H37: another's process was taken for a dying daemon

**How it showed.** An attack by reused pids. A user's process got a dead server's number, and its first thread exited. `shoal restart` then waited for it to die, for as long as it ran. `up` and `down` have the same wait.

**The cause.** A dying daemon has lost its lock, so only its number told that it was dying. A process whose first thread has exited looks the same in `/proc`. No signal was sent to it.

**The fix.** The pid file also has the time at which its process began (`cluster/pid_file.rs`).

**The test.** `pid-of-a-dead-daemon`, seen to fail.

**Cost.** None. A pid file of an earlier build is judged as before.

An independent check ran the trial and read the code. It found no way to have another's process signalled.
