# L324: `fsync` returned without saving a direct read into a mapping

**How it showed.** A user reported old bytes after a sync, and an independent tester of the clients found how to repeat it. A program read 16 KiB directly from a local disk into a shared mapping, while another process on that node read the file. Its `fsync` succeeded. After the node was killed, 2 to 8 reads in 100 were gone.

**Cause.** The other process has the pages written back, which makes them clean and copies their old bytes. The read ends before the node looks for it. The kernel leaves it to a worker to make those pages dirty again, and the `fsync` gets there first.
[L13's fix](L13-read-into-mapping.md) takes a page's bytes anew in such a case, but it did so only for a write-back of one page, as in a drop.

**Fix.** A write-back of any length takes its bytes anew, if the file has had such a read, or if a program that has it mapped has read from a disk since it first used the mapping (`fuse/fillers.rs`, `late_reads.rs`). So nothing depends on the worker.

**Cost.** Each write-back of such a file takes a thread, an `open`, a copy and a `close`, and a watcher of the file sees those, as in [H290](H290-an-open-for-each-dropped-page.md). The count in `/proc` doesn't say whether a read was direct, so a plain one has that effect too. Each longer write-back of any other mapped file reads that count.
On a user's mount that `open` can wait for a directory's lock: an independent check saw one stall of a second, beside a `link` in the top directory.

**What is left,** by reading: a file that the node can't open, because it has a write lease or is on a user's mount and that user may not read it. It is listed with [L325](L325-close-just-after-a-direct-read.md).

**Test.** The trial `sync-just-after-a-direct-read`. Without the fix it lost 6 and 7 of 275 reads.
