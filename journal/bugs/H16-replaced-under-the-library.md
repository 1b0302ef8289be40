# H16: `shoal.Node` gave `ESTALE` for a name that was being replaced

**How it showed.** While another node kept renaming new files onto a name, `read`, `tags` and `tag` failed now and then.

**Cause.** The path was followed, and the file was deleted before the next step used it.

**Fix.** The path is followed again for as long as it leads to another inode (`follow` in `python/src/joined.rs`). The same goes for the directory of a file that is made or removed.

**Test.** The trials `node-reads-replaced-file` and `replaced-under-the-library`.

The one `ESTALE` from a mount's `readlink` wasn't seen again in 25,000 racing calls, and nothing was changed for it.

**Cost.** None.

**An independent check** read the fix, and found no way to break it.
