# W80: another node's read changed the mtime of a file, even a local one

**How it showed.** An independent check of the fix of [L35](L35-a-second-read-of-the-source.md) found it. A program read directly into a mapping, synced it, and set the file's mtime. When another node read the file, that became the present time.
If the program had since mapped a local file at the same address, that one's did.

**Cause.** Before a drop, the node made the pages of earlier reads dirty through the reader's addresses. It didn't know what was mapped there by then.

**Fix.** That is undone, and the peeker can no longer touch a page. No check could make it safe, since another thread can map something else just after.
It was for a page that is cleaned during a read from a block device, which a worker of the kernel's makes dirty again afterwards. A drop now waits 100 ms for that worker.

**Test.** The trial `times-after-a-direct-read`, which failed before.

**What is left,** by reading, as part of [L13](L13-read-into-mapping.md). If the worker is later than that, or the drop is one that can't wait, such a page is lost silently.

**Cost.** After a write-back beside a direct read, other nodes wait 100 ms more for the file.
