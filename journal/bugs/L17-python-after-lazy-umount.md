# L17: after `umount -l`, Python wrote to the bare directory

**How it showed.** `Mount.ingest` returned, but the files were in the directory beneath the mount point.

**Cause.** Files were made by path, and only the sync went by the descriptor that the `Mount` had opened.

**Fix.** Every call, and every search, starts from that descriptor. A new file that a link or another mount would put on some other file system is refused with `EXDEV`, since the sync wouldn't cover it.

**Test.** The trial `python-after-lazy-umount`, and the last two tests of `python/tests/test_files.py`.

**Cost.** A `Mount` whose mount has died and been replaced fails every call, where it used to fail only its sync. Open a new one.

**An independent check** saw `write` make directories on another file system, through a link, before it gave `EXDEV`. Each is now made from a descriptor that is known to be on the mount.
`test_a_mount_makes_no_directory_where_a_link_leads_off_it` fails without that.
