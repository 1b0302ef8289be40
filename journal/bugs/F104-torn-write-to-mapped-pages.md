# F104: a crash tore a write to a mapped file

**Found by** an independent test of the mount.

**How it showed.** A reader had mapped parts of a file. After its node was killed, the file had bytes of two writes of 256 KiB.

**Cause.** Such a write was made in pieces, each a transaction, and a commit could fall between them.

**Fix.** The file gets the whole write in one transaction, and the twin's pages are then given their parts. A write-back that comes before its page's part has those bytes replaced (`node/locks/promises/uncopied.rs`).

**Test.** The trial `crash-tears-a-write-to-mapped-pages`.

**Cost.** Mapped bytes are written to the node's cache twice. If a page was reclaimed, and is faulted in just as its part is copied, a store to the very bytes of the unfinished `write` loses to it.

**Wrong guesses.** Holding commits back meanwhile would deadlock. A write to the twin needs its inode's lock, which an `msync` holds while it waits for a commit.
