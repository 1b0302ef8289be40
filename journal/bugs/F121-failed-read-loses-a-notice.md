# F121: a failed read lost a notice

**How it showed.** An independent record under faults found it. Eight seconds after read errors had ended, a kernel still had an old path, size and owner.

**Cause.** A notice was answered though its look had failed, and nothing looked again.

**The first fix** made a look again for as long as any read of items failed beside it, but answered the notice after an eighth of a lease. So a longer fault left `getcwd`, `FIONREAD` and checks of ownership wrong after the change had returned.

**Now the change waits** until the look has succeeded (`node/kernel_cache/notices.rs`).

| Option | Verdict |
|---|---|
| Only take the time limit out | Rejected by reading. The node counts all failed reads together, so a program that keeps reading one damaged file would hold up every `chown` and directory rename that its node must hear of |
| Count failures by the keys that were read | A look also reads the root, and for a move each ancestor and its entry. A list that missed one would lose a notice |
| Send the new owner, size or place in the notice | The kernel takes those only in answer to a request, whose path needs the permissions of directories that can't be read either |
| **Hold the change while reads fail and the look doesn't report success** | Built. A look already knows whether the kernel took the attributes in, and a move whether the directory arrived |

The retries in the background stay, in case a look reports success wrongly. They end the hold too if the kernel has forgotten the inode.

Reading that code showed one more case. For a removed directory, the node noted that the kernel had dropped its name even if the lookup had failed at an unreadable parent, so no retry did anything. It now keeps the name until the lookup has been made.

**Tests.** `notice-while-reads-still-fail`, and `failed-read-loses-a-notice` with its `-of-a-chown` and `-of-a-rename`. These, `failed-read-leads-to-a-former-parent` and `call-fails-after-taking-effect` mended the disk only once the call had returned, which can no longer happen.
They now mend it if the call waits. The first four ask the kernel as soon as the call returns, where they allowed it eight seconds.

**Cost.** None while reads work. While a node can't read an inode that its kernel has, such a change of that inode waits, and can't be killed, since it has been made. A directory's rename keeps its parents locked in its own kernel meanwhile.
With lasting damage that takes a repair or an unmount, so the node logs the inode after a lease.
