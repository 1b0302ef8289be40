# F104: a crash tore a write to a mapped file

**Found by** an independent test of the mount.

**How it showed.** A reader had mapped parts of a file. After its node was killed, the file had bytes of two writes of 256 KiB.

**Cause.** Such a write was made in pieces, each a transaction, and a commit could fall between them.

**Fix.** The file gets the whole write in one transaction, and the twin's pages are then given their parts. A write-back that comes before its page's part has those bytes replaced (`node/locks/promises/uncopied.rs`).

Until then a fault of that page gets the old bytes.

**Test.** The trials `crash-tears-a-write-to-mapped-pages`, `failed-write-tears-a-mapped-file` and `write-undoes-a-later-store`.

**Cost.** Such a write first reads the bytes that it replaces, and fails if they are damaged. Mapped bytes are written to the node's cache twice.

**Wrong guesses.** Holding commits back meanwhile would deadlock. A write to the twin needs its inode's lock, which an `msync` holds while it waits for a commit.
The first fix gave faults the new bytes, and took the race for harmless. An independent test lost a synced store by it: a program saw the write in a page that had been reclaimed, and stored before the copy came.
