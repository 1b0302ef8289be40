# S9: a user kept real-time priority 97

**How it showed.** As a lease ran out, the warden lent a thread priority 98. The thread lowered that to 97, which anybody may, and kept it.

**Cause.** The warden took back only a priority that was still 98, in case the thread had chosen its own.

**Fix.** A loan is known by `SCHED_FLAG_RESET_ON_FORK`, which it sets and which only a privileged thread can clear. Any real-time priority with that flag is taken back (`fuse/hurry.rs`).
Two more ways to keep one were found by reading, and closed. A second mount's warden could take the lowered loan for the thread's own, and put it back later. And a thread that calls `exec` takes its process's number, so the warden lost sight of it.

**Test.** The trial `keep-real-time-priority`. The other two ways have none.

**Cost.** A thread that is real-time already and has that flag, as from `rtkit`, gets no loan.

An independent check read the fix, and found no way round it.
A second had lent threads call `exec` and `fork`, change their policy, and take a name that isn't UTF-8. None kept the priority. On the build before the fix, the last of those did.
