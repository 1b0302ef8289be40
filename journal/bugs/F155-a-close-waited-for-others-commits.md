# F155: a killed reader waited for other programs' changes

**Found by** an independent test of the fix for [K5](K5-umount-beside-a-copy.md).

**How it showed.** On a mount that was bound into a container, during an outage, SIGKILL didn't end a program that only read. Another was waiting in a `write`.

**Cause.** Such a mount commits each change before it answers. Every `close` and every `ioctl` of a search counted as a change, and so waited for whatever others had left uncommitted.
A `close` counted because it collects stores.

**Fix.** A `close` commits only if its descriptor could write and the file may have stores, and an `ioctl` only if its question may change the volume.

At first no `close` committed. An independent test then lost a closed mapping's stores to a copy's `umount`, which had saved them before.

**Tests.** `kill-a-reader-in-an-outage-beside-a-copy` and `closed-mapping-and-umount-of-a-copy`.

**Cost.** None known.
