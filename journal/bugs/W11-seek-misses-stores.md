# W11: `SEEK_DATA` missed stores to a mapping

**How it showed.** A program stored to a hole through a mapping. `SEEK_DATA` on the same node skipped it, so a sparse copy could drop it.

**Cause.** The seek went by the file's spans alone, and the page hadn't been written back.

**Fix.** A hole whose page the kernel has, and could store to, counts as data (`node/fs/seek.rs`). The node knows those, since it sets a sector aside for each.

**Test.** The trial `seek-data-after-store`.

**Cost.** Holes that were only read through such a mapping count as data too, which POSIX allows.

An independent check ran seeks after a small mapped file had been extended in three ways, after a page of zeros had been written back, and after a punch. Each found the store.
