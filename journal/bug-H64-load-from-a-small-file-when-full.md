# H64: on a volume with no room for metadata, a load from a small file gives `SIGBUS` (open)

**How it shows.** An independent tester of [L70's fix](bug-L70-small-mapped-files-eat-the-reserve.md) stored to small mapped files until the volume had no room for metadata. A read-only mapping of another small file then gave `SIGBUS`, and `sendfile` gave `ENOSPC`, if the node had that file open with `O_RDWR`.
Shortly before, each such fault took over a second. That breaks the promise that reading goes on on a full volume.

**Cause.** That fix. The node can't tell a load from a store at a fault, so it refuses any page of a small file whose store it could not save (`node/fs/read.rs`).

**Why the fix stays.** Without it stores were lost, and nothing could be deleted. No other has been tried yet. A store can't make a file's inode larger than its size, so one way is to charge small files their full size when they are made.

**Test.** The trial `load-from-a-small-file-when-full` is expected to fail.
