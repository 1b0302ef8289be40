# A timeout that starts late

## The problem

The kernel starts an answer's timeout when its caller next runs, and we allowed 50 ms for that ([108](108-a-mode-that-the-kernel-is-seen-to-have.md#a-timeout-that-starts-late)).
A caller that was starved for longer put a name and attributes into the cache after we had let their lock go. Both tests in `timeouts.py` showed it: an old time, and a directory under its old name.

## The rule

**A promise ends a timeout after its answer is known to be in.** Revoking is as it was, and nearly always comes first. Only running out has changed.

| Option | |
|---|---|
| Never let a promise run out, and always revoke | A name's revocation waits for its directory's lock, whose holder may be waiting for the node that waits for us |
| Look at the caller only when a promise seems to be over | That shows only that it has run by now, so every such promise would last twice as long. And the node would read `/proc` under its mutex |
| **Keep each thread's last answer, and look at those that are 100 ms old** | `fuse/answers.rs` |

A thread's next answer proves that the last is in, so a busy program is never looked at. Before the node takes a promise to be over, it asks for the files whose answers were late or aren't in yet. So a slow watcher costs only time.
The record is by file and not by name, since a rename takes a late timeout along with the name.
Our first version let any late answer about a file lengthen all its promises. One program that looked at it now and then could so have kept a name's promise for ever. Now only answers from within the promise count, each with its own timeout.

A caller is done once it isn't runnable, or has run for a millisecond. Our first guess was that it never sleeps in between. But `fuse_iget` can wait for memory and `fuse_change_attributes` for a page, both before the name's timeout starts.
To wait for every sleeper would bring the first option's deadlock back, so we read its stack. Only root may, so on any other mount such a sleep can still make a name outlast its promise by about as long.

A caller from outside the mount's process namespace has no number, and can't be watched. It is given no timeouts.

**The cost.** One writer made 20,000 files, with a write and a tag each, under `strace -c` on the node, run alternately. It took 10.06 and 10.17 system calls for each file before, and 10.12 twice after. The watcher wakes ten times a second while the mount is in use.
A thread's last promise lasts 0.1 to 0.3 s longer. A change on another node waits for a starved caller, if the kernel hasn't made the inode yet or the caller holds the directory's lock.

## What is left

A node that loses its lease keeps no lock, so nobody waits for its callers. `late_timeout` in `limits.py` now pauses the daemon too, and is still wrong. We ran that form on Shoal only; `passthrough_ll` was wrong without the pause.

No daemon that is stopped can prevent that, if it gives timeouts at all. An answer can't be taken back once it is written. It holds a length of time and no deadline, and the kernel adds that to the clock of whenever the caller runs.
Whatever the daemon does to make up for that must come later, when it may no longer be running.

Our warden does run, unless the whole machine has stopped. We didn't give it this job:

| It could | But |
|---|---|
| Revoke the attributes | The kernel refuses for an inode that it hasn't made yet, and the caller can use that inode at once. So a file's first answer could have no timeout, which is a request more for each file |
| Revoke the name | That waits for the directory's lock, which a call to the paused node may hold |
| End all names at once, by `FUSE_NOTIFY_INC_EPOCH` | It needs Linux 6.16. Each name is then dropped at its next use, which detaches the mounts beneath it, at every lapse of a lease |
| Make the caller run, as for a [setter](107-an-answer-that-comes-late.md) | That only starts the timeout, which must then still be revoked |

The first and third together would be sound, we think. So with a running warden this was listed as ours. [114](114-the-end-of-the-list.md#a-late-timeout) has since made the fourth enough. `kernel_cache_time=0s` prevents it in every case.
