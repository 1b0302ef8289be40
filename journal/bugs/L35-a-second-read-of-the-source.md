# L35: the fix of L13 could still write bytes that a program had never read

**How it showed.** An independent check of [L33](L33-bytes-that-were-never-read.md) found it. A thread read into a mapping, and its descriptor was given to another file during the call.
Another node read the mapped file. After a successful sync, all 4,096 bytes of the page were that other file's.

**Cause.** A write-back read the source of a direct read a second time, and wrote those bytes. Nothing in `/proc` proves that they are the program's.
By reading, they also aren't if the source grows past a short read, a block device is overwritten just after the call, or the thread sleeps on its way out at a place that L33 didn't list.

**Fix.** The second read is undone, and with it the peeker's use of callers' descriptors. Only the kernel's own bytes are written now. What `/proc` shows can lead to a wait, an error or one more write-back, and to nothing else.
[L13](L13-read-into-mapping.md) says how its pages are kept instead.

**Test.** The trial `direct-read-of-other-bytes`, which failed before.

**Cost.** Where a drop can't wait, the read is lost and the file's sync fails. The second read had saved most of those.
