# F806: a ring gave a directory away unannounced

**Found by** an independent test of the clients.

**How it showed.** The new owner's `fchmod` was refused on another node that had the directory open.

**Cause.** The ring changed the owner itself, and told no other kernel.

**Fix.** A change of a directory's owner or group goes to the mount.

**Test.** `run-gives-a-directory-unannounced`.

**A second case.** After another thread's bare `execve`, the main thread's line stayed open, and the next program's `stat` was answered as if it wanted no times (`run-raw-exec-beside-a-line`). Only the hooks of `exec` ended lines. A line's slot is now a robust futex, which the kernel clears as its thread ends, and the hooks' flag has gone. That costs one system call for each line.
