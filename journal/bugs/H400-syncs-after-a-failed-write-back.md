# H400: after one failed write-back, every new descriptor of the file fails its sync (open)

**How it showed.** An independent check of the promises found it, in the profile `direct` with seed 257960. A direct read into a mapping took a lease on a busy disk, and a write-back failed, as in [L13](L13-read-into-mapping.md).
A program then kept opening the file, writing and syncing, and each of its 16 `fsync` calls gave `EIO`, until the node was killed. Nothing was lost. [posix.md](../../docs/differences.md) says that a descriptor which is opened later fails only if no other has.

**Cause.** `check_sync` in `fuse/fillers.rs` fails once for each handle, whenever that was opened. The note goes only when nobody on that node has the file open for reading.

**A fix was built and undone.** It kept the latest handle's serial with the note, as `fuse/losses.rs` does, so that a later descriptor failed only if no other had. That left one needless failure, since the kernel fails a first sync without asking the node.
But an independent tester showed that it hid losses. A program that the node hadn't seen lose its read reopened the file, and its sync succeeded ([L520](L520-more-than-eight-fillers.md), [L521](L521-read-into-anothers-page.md)). A needless error is the lesser harm.
Answering the write-back with success hides losses too ([H401](H401-read-after-a-failed-write-back.md)).

**Tests.** The trials `syncs-after-a-failed-write-back` and `later-syncs-after-a-lost-direct-read` are expected to fail. The first passes if no other node reads the file during the slow read.
