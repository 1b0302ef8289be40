# H64: on a volume with no room for metadata, a load from a small file gave `SIGBUS` (partly open)

**How it showed.** An independent tester of [L70's fix](L70-small-mapped-files-eat-the-reserve.md) stored to small mapped files until the volume had no room for metadata. A read-only mapping of another small file then gave `SIGBUS`, and `sendfile` gave `ENOSPC`, if any descriptor on the node had that file open with `O_RDWR`.
That breaks the promise that reading goes on on a full volume.

**Cause.** That fix. The node can't tell a load from a store at a fault, so it refused any page of a small file whose store it could not save.

**Fix.** Such pages are given on credit (`node/space/credit.rs`). A page that goes without having been stored to gives its credit back, so loads alone never use it up.
Faults that may be stores can spend 16 pages at most. The other 8 are for descriptors with `O_RDONLY`.

**What is left.** Once a node's stores have spent their part, a load through a descriptor with `O_RDWR` still fails, until there is room again. So does any load, if eight more files have been read through one descriptor and then stored to through another.
Linux tells a FUSE server of no store until its write-back. So only charging every small file for its full size, uncompressed, would end this. That would take a new ledger, and would do nothing for the files that exist. It wasn't tried.
No other rule can do: a load and a store look alike, so each page that is given may take from the reserve, and that is finite. `sendfile` no longer fails, since its pages can't be stored to.

**Tests.** The trial `load-from-a-small-file-when-full` fails without the fix. `load-through-a-writable-mapping-when-full` shows the rest, and is expected to fail.

**Cost.** See L70.
