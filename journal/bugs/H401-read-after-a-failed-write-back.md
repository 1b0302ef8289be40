# H401: a failed write-back of a mapping makes the next `read` of the file fail (open)

**How it showed.** An independent check of the promises found it, beside [H400](H400-syncs-after-a-failed-write-back.md). A write-back failed during a slow direct read into a mapping ([L13](L13-read-into-mapping.md)).
Another process on that node then got `EIO` from `pread`, once for each such failure, for bytes that nobody had mapped. Its next read was right. The documents say only that the file's sync fails.

**Cause,** by reading and not traced. The node answers the write-back with an error, which the kernel keeps with the file. Before a direct read the kernel waits for write-backs, and gives that read any error that it has kept.

**A fix was tried and undone.** The node keeps its own note for the next sync, so it answered such a write-back with success. This trial and H400's then passed. But some calls hear of the loss only from the kernel.
In one run each on root's mount, after a read of 16 KiB had been lost, these were called in turn:

| | With the error | With success |
|---|---|---|
| `close` | fails | **returns 0** |
| `syncfs` | fails | fails |
| `syncfs` through another descriptor that was open | fails | **returns 0** |
| `sync_file_range` | fails | **returns 0** |
| `msync` | fails | fails |

The node could fail the `close` itself. But it never hears of `sync_file_range`, isn't told which descriptor a `syncfs` came through, and can't answer a `syncfs` on a user's mount. A silent loss is worse than a needless error.

The node could also keep the error, and take the kernel's note away by a read of its own. That wasn't built: a program's read that is waiting for the write-back could still come first, and `close` goes by the same note.

**Test.** The trial `read-after-a-failed-write-back`, which is expected to fail. It passes if no other node reads the file during the slow read.
