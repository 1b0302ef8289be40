# F412: a repair left symbolic links with no target

Found by an independent test of repairs.

**How it showed.** After a repair and a clean check, links in `lost+found` gave `EIO`, and backups failed.

**Cause.** A long target is an item of its own. The repair kept any file whose inode was left, and the checker didn't look for a target.

**Fix.** Such a link is `lost`. The checker reports one that an earlier repair left; remove it with `rm`.

**Test.** The trial `repair-leaves-a-link-with-no-target`.

**Cost.** None that was measured.
