# W2: two nodes held `LOCK_EX` at once, and a lock outlasted its process

**How it showed.** `flock-among-many-closes`. A program closed 1,100 locked files while the leader was slow, and locked the last one again. Another node then got that lock too.
And after a process with 3,000 locks had exited, another node was refused one of them.

**The cause.** The kernel sends `RELEASE` in the background, 1,024 at a time, and we answered each only after the leader had. The rest queued in the kernel, where lock calls overtook them.
A `flock` belonged to the kernel's number for its description, which is an address and is soon used again. So the late `RELEASE` of the old description ended the new one's lock.

**The fix.**
- A `flock` belongs to our handle, which is never reused.
- `RELEASE` is answered at once, and its unlocking goes on by itself. Any later call on that file's locks waits for it, and so does the answer to another node's doubt.
- That alone leaves the queue: one exit can end more descriptions than the kernel will send at once, and slow write-backs take up the same places. `fcntl` locks of a description also have no handle of their own to go by.
  So `fuse/background.rs` counts background requests. If the queue may have filled since it was last known to be empty, a lock call first sends probes through the mount until one has passed with room to spare.
  A probe used to go by the mount's path, and so missed a mount that was covered or detached. It now takes any way in that some process has (`fuse/entrance.rs`).
  After the last close there may be none, which the test found in one run of five. The node then waits until its thread sleeps for want of requests.
- The allowance is now as much as the kernel gives a user (`max_user_bgreq`), so that probes are rare.

**Tests.** The trial; `posix::locks::no_lock_call_overtakes_a_close_that_the_kernel_has_held_back`, which overfills the new allowance; a unit test of the count.

**Cost.** A lock call just after a close of the same file waits for that unlocking, one round trip. While write-backs keep the whole allowance filled, lock calls wait.

An independent check ran about 5,500 rounds of `flock`, `fcntl` and description locks on two nodes, ended by `close` or by a kill, among floods of closes, with the leader paused and then killed. No lock was lost or outlasted its close.
