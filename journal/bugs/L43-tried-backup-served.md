# L43: after the fix of H38, a backup that had been tried out was served in its original's place

**How it showed.** An independent tester of that fix found it. A backup was tried out beside its running original, and later served at the original's address by servers on new machines. It lacked a synced file, and nothing asked for `--accept-rollback`.

**Cause.** The store's machine gave the copy a note of its own. A disk that had reached that note was never again held to the original's, wherever it was served.

**Fix** (`cluster/seen/stores.rs`). A copy's note has its store's address in its name, and excuses it only there. The original removes the notes of copies at any address where it is served itself.

**Test.** The trial `tried-backup-in-its-originals-place`: at the original's address, at a new one, and at the copy's own once the original has been there.

**Cost.** A copy that moves to another address of the same machine is held to its original's note again, unless the original's store is running. Servers on new machines then ask for `--accept-rollback`.
Where it was tried out, a backup still goes its own way, as any copy does ([L38](L38-old-disk-of-a-copy.md)).
