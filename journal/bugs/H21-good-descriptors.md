# H21: under `shoal run` calls failed on a good descriptor, or answered otherwise than the mount

**How it showed.** `run-descriptors` and `run-in-a-container`. Each case has its own cause.

| When | Cause | Fix |
|---|---|---|
| The process has no descriptor left | Swapping a placeholder takes one, and the limit couldn't be raised | Its anchor is closed, which frees a number |
| Another process has a lease on the file | We opened without waiting | A ticket can lead to nothing else, so that open waits |
| `dup2` onto it fails | It had been forgotten beforehand | It is made real instead |
| A relative path or a link leads to it in `/proc` | We went by the path's text | Before a call on a path goes to the kernel, we ask where that ends |
| `ulimit()` limits the size of files | It had no hook | It has one, as has `vlimit` |
| In a container, its directory is removed or closed | A ticket was tried only there and at the node's own path | The ticket is presented in the placeholder itself (below) |

**Tests.** The trials.

**Cost.** While a process has placeholders, each call on a path that the ring doesn't answer takes one more `statx`.

**No way back.** At first a ticket was tried in every directory above the file's. That failed if the process could search none of them (`run-with-no-way-back`, seen to fail).
Now a placeholder is itself a directory, which no user can close or remove (`fuse/rings/blank.rs`). The node lets a thread through it only while the ring says that this thread is swapping,
so a call that goes past the library still fails. The search for a directory is gone, and the node no longer tells programs where it is mounted.
A second descriptor for such a directory would have done too, at two more requests for each file.

**What remains.** Swapping takes a free number. In a process that has used up a limit of over 16,384 descriptors and can't raise it, another thread can take the one that we free. The call then fails, until some descriptor is closed (`run-with-no-number-left`, expected to fail).
No call puts a file at a number that is taken, unless it already has another. Standing aside in every threaded program whose limit is at its maximum would mend that case, and end `shoal run` for most in containers. That wasn't tried.

An independent check used placeholders as directories in a dozen calls of the C library, and swapped them after their directories were moved, removed, replaced or closed, from either node. Every answer was the mount's.
