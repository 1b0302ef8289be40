# F155: a killed reader waited for other programs' changes

**Found by** an independent test of the fix for [K5](K5-umount-beside-a-copy.md).

**How it showed.** On a mount that was bound into a container, during an outage, SIGKILL didn't end a program that only read. Another was waiting in a `write`.

**Cause.** Such a mount commits each change before it answers. Every `close` and every `ioctl` of a search counted as a change, and so waited for whatever others had left uncommitted.
A `close` counted because it collects stores. But a mount that always commits has had none since it refuses writable mappings.

**Fix.** A `close` commits nothing, and an `ioctl` only if its question may change the volume.

**Test.** `kill-a-reader-in-an-outage-beside-a-copy`.

**Cost.** On a mount with a copy, stores that a `close` has collected wait for the next commit, as on any other.
