# W15: `shoal tags` miscounted a key when blocks were reused

**How it showed.** 30,000 files had a key throughout, while their values changed. The count was a few more, or fewer.

**Cause.** The index is in order of value. After a restart the walk went on in a new snapshot, where a file had moved from one side of that place to the other.

**Fix.** A key that one snapshot didn't last through is counted by a search for `has KEY`, which goes by inode number and so meets each file once. Walking the key again was rejected: a large one might never fit between two compactions.

**Test.** The trial `count-of-a-key`.

**Cost.** Such a key is read again, as a wide range is.

**An independent check** read the fix, and found no way to break it.
