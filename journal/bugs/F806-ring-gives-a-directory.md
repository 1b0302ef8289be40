# F806: a ring gave a directory away unannounced

**Found by** an independent test of the clients.

**How it showed.** The new owner's `fchmod` was refused on another node that had the directory open.

**Cause.** The ring changed the owner itself, and told no other kernel.

**Fix.** A change of a directory's owner or group goes to the mount.

**Test.** `run-gives-a-directory-unannounced`.

**Left.** After a bare `execve`, a line can stay open (`run-raw-exec-beside-a-line`).
