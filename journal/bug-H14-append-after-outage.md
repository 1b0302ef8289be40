# H14: an append got `EINTR` after an ordinary outage

**How it showed.** The leader was away for over a lease. An append to a file that was also open for reading on that node then failed with `EINTR`, and programs that don't try again lost a line.

**Cause.** Without a lease the warden gives such files a size of 2⁶². The kernel leaves an appender's position where it thought that the write went, so the node refused the write rather than leave the position there.

**Fix.** The append no longer begins while the size is wrong (`fuse/appenders.rs`). The kernel reads the size only once it has the inode's lock. So as the lease closes, the node takes that lock by a call of its own, and answers it with the true size under the next lease.
A write, sync or `open` that has waited through the outage puts the size back itself, since an append may follow it at once.

Making the append all the same was ruled out by reasoning: `lseek(SEEK_CUR)` would give 2⁶², a wrong answer in place of an error. Moving the position afterwards, through `pidfd_getfd`, races with the program's next call whenever its descriptor is shared.

**What is left.** A node that is itself paused can't take the lock. An append that begins then still gets `EINTR`: the trial `append-on-a-paused-node`.

**Test.** `posix::ends::an_append_during_an_outage_waits_and_is_made`.

**Cost.** During an outage, two threads for each file that is open both for appending and for reading, up to 256 files. From a mount's first outage on, such an `open` takes a look.

An independent check ran an outage with 2,000 such files, and found that [the fix stalled the node](bug-H30-many-logs-in-an-outage.md).
