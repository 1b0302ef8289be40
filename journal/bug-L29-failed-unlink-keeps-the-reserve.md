# L29: a failed unlink of a file with megabytes of tags keeps other nodes from deleting

**Open.** No fix has been tried.

**How it showed.** A volume of 128 MiB was full, and one file had 4,760 tags of 1 KiB. `rm` of it gave `ENOSPC` after ten seconds. Then `rm` of a plain file gave `ENOSPC` too, on another node. `7da9bc1` does the same.
With 1,000 such tags both are deleted. The node that tried can still delete other files.

**Cause,** from reading. An unlink removes all the tags in one commit, which needs more log space than deleting's share of a small reserve.
The node asks for grant after grant until there are no more (`node/space/mod.rs`), and keeps them when it gives up.

**Lead.** Let a node return the reserve's space when its operation fails. For the first half, a file's tags would have to go in several commits, with searches hiding those of a file that has no name.

**Test.** The trial `failed-unlink-keeps-the-reserve`, which is expected to fail.
