# W140: `tar --sparse` packed zeros for a file that was filled through a mapping

**How it showed.** An independent tester of the clients found it. A program truncated a new file to size, mapped it and filled it. On that node `st_blocks` was 0 until the kernel wrote the pages back.
GNU tar takes such a file for one hole, so it packed zeros and exited with 0.

**Cause.** Only stored sectors were counted. [W11](W11-seek-misses-stores.md) had mended the same for `SEEK_DATA` alone.

**Fix.** A hole whose page the kernel has, and could store to, counts as used (`node/fs/attrs.rs`). Other nodes were always right, since their look has the pages written back.

**Test.** The trial `blocks-after-store`, seen to fail.

**Cost.** Holes that were only read through such a mapping count too, so `st_blocks` can fall when the pages go.
Tar may now say that the file changed as it read it, and exit with 1: a store moves the mtime only at its write-back, which tar's read brings about.
