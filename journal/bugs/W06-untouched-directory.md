# W6: a directory that nobody moved lost its `getcwd`, and the mounts beneath it

**How it showed.** After a neighbour's `mkdir` on another node, a rename that failed, or a fence, `getcwd` gave `ENOENT` in a
directory that was still where it had been, and whatever was mounted beneath it was detached.

**Cause.** The kernel was allowed to keep names for a second. To give up a name's lock sooner, the node told the kernel to drop
the name. The kernel takes that to mean that the name is gone: it unhashes it, and detaches the mounts beneath.

**Fix.** The kernel is given no timeouts ([W7](W07-no-timeouts.md)), so no name is ever revoked. The kernel asks again at each use, and keeps
the name if the answer is the same. Expiring names instead of dropping them would have cured only the mounts.

**Tests.** The trials `untouched-working-directory` and `mount-beneath-stays`.

**Cost.** As for W7.
