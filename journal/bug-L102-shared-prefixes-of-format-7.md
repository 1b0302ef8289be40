# L102: a volume that format 7 filled with tags that share prefixes can't be emptied (open)

**How it showed.** An independent tester of full volumes had format 7 fill 64 MiB with about 6,400 files of eight 1 KiB tags, with no hold and no fault. Sixteen neighbouring files shared the first 1,020 bytes of each value.
After the upgrade, 17 to 85 files could be deleted in random order. Then `unlink` gave `ENOSPC`, even after a restart. Nothing waited to be merged, and the index was one file.
A volume that format 9 filled in the same way is emptied.

**The cause, not verified.** A shared prefix is stored once, so a scattered deletion frees almost nothing, while its commit takes whole tags. That uses up the little that format 7 kept.

**What is left.** No fix has been tried. It remains with the last rules of [L73](bug-L73-held-backlog-of-format-7.md): 146 files could be deleted. The trial `shared-prefixes-of-format-7` is expected to fail.
Deleting in order of creation, larger volumes and adding a disk were not tried.
