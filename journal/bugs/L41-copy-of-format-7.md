# L41: a copy of a volume of format 7 ruined its original

**How it showed.** An independent tester of the operator's tools found it. The upgrade was rehearsed on a copy. Its leader followed the signpost to the original's added disk and wrote there, and the original was refused for good.

**Cause.** Format 7 recorded no home for the first disk, and the fix of L22 took that for one that hadn't moved.

**Fix.** A volume with added disks and no home counts as moved.

**Test.** The trial `copy-of-format-7`.

**Cost.** The added disks must be named once at the upgrade from format 7, or if damage takes both copies of the home.
