# H14: an append got `EINTR` after an ordinary outage

**How it showed.** The leader was away for over a lease. An append to a file that was also open for reading on that node then failed with `EINTR`, and programs that don't try again lost a line.

**Cause.** Without a lease the warden gives such files a size of 2⁶². The kernel leaves an appender's position where it thought that the write went, so the node refused the write rather than leave the position there.

**Fix.** The append no longer begins while the size is wrong (`fuse/appenders.rs`). The kernel reads the size only once it has the inode's lock. So as the lease closes, the warden takes that lock by a call of its own, and the node answers it with the true size under the next lease.
At first the node made that call, which a paused node can't, and [only for 256 files](H30-many-logs-in-an-outage.md).
An `open` that would make a file both read and appended to waits while the lease is closing. The check of the promises (`ends`, seed 392392) had still shown `EINTR`, and a trial showed that way to it.
A write, sync or `open` that has waited through the outage puts the size back itself, since an append may follow it at once.

Making the append all the same was ruled out by reasoning: `lseek(SEEK_CUR)` would give 2⁶², a wrong answer in place of an error. Moving the position afterwards, through `pidfd_getfd`, races with the program's next call whenever its descriptor is shared.

**What is left.** A paused node answers no lookup, so the warden reaches a file only through a program's descriptor in `/proc`. It sees none outside its process namespace, and without root none of a program that isn't dumpable.
Such an append still gets `EINTR`: the trial `hidden-append-on-a-paused-node`. A descriptor that the warden kept in advance would make `umount` find the mount busy after the program's last `close`, which doesn't wait for the node to hear of it.
One that is opened through [a copy of the mount](L09-unheard-syncfs.md#a-spare-way-to-the-bell) wouldn't, but only a mount that commits each change can have such a copy. And a new file can be opened only after its creator has its answer, so a pause just then would still give `EINTR`. That isn't built.

An independent check also saw one `EINTR` on root's mount, with a lease of 1.5 s and a load of about 100 (`leases`, seed 734408). That run can't be traced, but two causes were found. The warden gave up on files that it hadn't reached by the lease's end, and now goes on.
And an independent check of this fix found the other. A lease that was renewed in its last quarter let the held appends go before the warden had been told of it. If the node then stood still, the warden went by the old lease, and made the files endless with nothing held.
Now the node tells the warden first. The trial `append-after-a-late-renewal` had 3 of 3 appends refused without that.

**Test.** `posix::ends::an_append_during_an_outage_waits_and_is_made`, and the trials `append-on-a-paused-node`, `append-to-one-of-many-logs` and `append-to-a-log-opened-late`.

**Cost.** Without a lease, one sleeping thread of the warden's for each file that is open both for appending and for reading. From a mount's first outage on, such an `open` takes a look.

An independent check ran an outage with 2,000 such files, and found that [the fix stalled the node](H30-many-logs-in-an-outage.md).
