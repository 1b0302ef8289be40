# The end of the list

An independent pass over [106](106-no-size-is-shown-untold.md) to [113](113-a-timeout-that-starts-late.md), and over the wrong answers that they left.

## A look that couldn't be made

A look opens a file by number, through the place where the mount was made. If that failed it counted as made. With root but no `CAP_DAC_READ_SEARCH`, `sendfile` was wrong after a lapse of the lease.
After `umount -l`, a new owner got `EPERM`. `looks.py` has both.

| Option | |
|---|---|
| Use the private names of `reach.rs` for every look | That lookup waits for a directory's lock. A creating `open` holds it and waits for the look, and a wait for a mark has no time limit |
| Keep a descriptor, or a copy of the mount | `umount` would fail, or wouldn't end the connection |
| **Try the call once at the start.** If it is refused, the mount is like one that root didn't make, and says so | Those paths exist and are tested. The price is that callers outside its process namespace are refused what they are there |
| **Borrow a way from whichever process still uses the mount** | `fuse/entrance.rs`. It reads all of `/proc`, but only when the usual place and the last way both fail |

A look now says if it wasn't made. A size is then forced on the kernel, or the call that needed it is refused. A new owner is always checked as a new mode is, so it no longer rests on the notice.
One wait still gives up: that for a mark, after ten seconds with no way to the file. Waiting for ever would hang the caller's own `fstat`, and so it would never close the file.

## A recall that waited for itself

A directory's recall waits until the kernel has shown our changes to its names ([92](092-giving-back-sooner.md)). That takes the kernel's lock on the directory. The next `rename` or `mkdir` takes that lock first, and
*looks its new name up* before it sends the request that would end the wait. The lookup waited behind the recall, until the name's promise ran out. It was so before 106 too.

Hearing again from the same thread would prove as much, but a second thread can hold the lock. So reads of the directory's inode now pass the recall while it waits for names.

| On a busy machine | Before | After |
|---|---|---|
| `chmod` of a directory in which two other nodes make and remove directories, median | 1,056 ms | 6 ms |
| The same with files, at worst | 175 ms | 12 ms |
| Listings beside a starved renamer, with `kernel_cache_time=30s` | 112 in 26 s | 1,500 in 11 s |

## Zeros from our own look

`what_was_truncated_is_never_sent_as_zeros` failed once. Its loop, run for longer, gave zeros in 12 of 206,000 calls since 106, and in none of 619,000 before.
We first took it for the kernel's `sendfile_zeros`. But the same zeros came twice running, so they were in the cache. It is the race of [67](067-one-rule-for-mapped-pages.md#a-wrong-guess): a look that lowers the size waits for the last page,
and then clears whatever page is there from that size on. The lock was kept until the read was answered, which is just when that look wakes. Now it is kept until the look is over too, and 660,000 calls gave none.

## A late timeout

| The warden could | |
|---|---|
| End all names, by `FUSE_NOTIFY_INC_EPOCH` | The kernel then drops each name at its next use, and the mounts beneath it. It does nothing for attributes |
| Revoke what the outstanding answers gave | It can't for an inode that isn't made yet, nor for a name whose directory is locked, and a rename moves the timeout to another name |
| **Make the callers run, early enough** | Nothing need be revoked, if the timeouts that then start end in time |

The warden wakes 5/16 of a lease before its deadline, which by default is 1.09 s. So no timeout is longer than that, less 50 ms for the callers to run, and none is given from then on. The default second fits.
The warden needs only the callers' numbers (`fuse/answered.rs`). A thread is written there once, for as long as it stays busy.

It can't help a caller that is asleep, or one whose answer hasn't been sent. Failing that answer would give programs errors for a mere pause, so the node revokes it when it wakes, a moment late.
A warden that can't give priorities could have its mount give no timeouts at all. That would add requests to every call on a path, so it is left to `kernel_cache_time=0s`.

## Sizes out of step

`FIONREAD` gives the inode's size less the position, and `sendfile` and asynchronous reads stop at that size. None sends a request first, so there is nothing to hold back or refuse. A daemon can only choose when each kernel's size changes,
and one must be first. Giving them all 2⁶² in between makes `FIONREAD` give 0 instead. `sizes_out_of_step` in `limits.py` is wrong on Shoal, and on `passthrough_ll` 3.14 with `cache=never` and `auto`. So it is the platform's.

An `lseek` or `stat` is not: a daemon that gave open files no timeouts would hear of each, and could wait for its caller. Nor is a fence that comes before a notice is answered. The leader could wait, but that follower may need one of the dead node's locks to answer.

The writer's own kernel is now told only once no answer to a `CREATE` can lower its size again. That is by reading: we couldn't get a write past a starved `CREATE` on the same mount.

## A busy directory's time

A stamp now counts its changes, and the directory's time is the latest stamp's and a nanosecond for each. Neither part can fall, so no time comes twice. [69](069-where-it-ends.md#busy-directories-looked-at-again) feared that this would run into the future.
It takes a billion changes, with none made alone in between, to gain the second for which the directory stays busy anyway.

## The tests that were changed

| Test | Check |
|---|---|
| `a_leader_notes_its_last_batch_without_being_stopped` | With the notes switched off it never ends. Its old form would now pass without them |
| `a_refusal_waits_for_the_holder_to_hear_of_a_close` | With the wait taken out it failed in 2 runs of 5. It is the same race as before: a `close` that sent a request would hang it |
| The refusal of an old format; held stores that fail the sync | The same assertions, for one more format and for another error |
| `sqlite_is_updated_from_four_nodes` | Its old form had once said "database disk image is malformed". We had the collector close a child's descriptor at a chosen statement, **on ext4 with no Shoal**, and got that twice in 273 rounds, and a wrong count twice. The close ends that child's locks, and its journal then takes the database's number. With the connection closed first, 60 rounds on Shoal were clean |
