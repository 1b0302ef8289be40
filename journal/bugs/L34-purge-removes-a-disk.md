# L34: after the fix of L21, purging the package could remove a disk

**How it showed.** An independent check of that fix found it. A disk that was kept in `/var/lib/shoal-store` was gone after `dpkg --purge`, though the guide says that disks and keys stay.

**Cause.** The fix gave stores that directory for their notes, and had `postrm` remove all of it. Its name invites an operator to put the disk there. `/var/lib/shoal-server` went likewise.

**Fix.** A purge removes only files that have a note's name and size, and then each directory if it is empty.

**Test.** `the_guide_works_from_installing_the_package_to_purging_it` now keeps a disk and keys beside real notes. Just those must be left.

**Cost.** None.
