# H21: under `shoal run` calls failed on a good descriptor, or answered otherwise than the mount

**How it showed.** `run-descriptors` and `run-in-a-container`. Each case has its own cause.

| When | Cause | Fix |
|---|---|---|
| The process has no descriptor left | Swapping a placeholder takes one, and the limit couldn't be raised | The placeholder stands in for its anchor, which frees a number |
| Another process has a lease on the file | We opened without waiting | A ticket can lead to nothing else, so that open waits |
| `dup2` onto it fails | It had been forgotten beforehand | It is made real instead |
| A relative path or a link leads to it in `/proc` | We went by the path's text | Before a call on a path goes to the kernel, we ask where that ends |
| `ulimit()` limits the size of files | It had no hook | It has one, as has `vlimit` |
| In a container, its directory is removed or closed | A ticket was tried only there and at the node's own path | Every directory above it is tried too (`preload/reopen.rs`) |

**Tests.** The trials.

**Cost.** While a process has placeholders, each call on a path that the ring doesn't answer takes one more `statx`.

**What remains.** Swapping is still an `open`. It fails if no directory of the mount that the process can reach may be searched, or, until the next call, if another thread takes the one free number. The trial `run-with-no-way-back` shows the first.

An independent check read the fix and ran its trials again. It tried no new case.
