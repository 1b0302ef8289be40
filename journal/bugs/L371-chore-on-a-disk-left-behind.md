# L371: a chore on the disk that a move left behind made a machine forget the moved one

**How it showed.** An independent tester found that L304 came back if the idle mount had a deleted file to free. The old disk was then mounted, without a synced file.

**Cause and fix.** Those of [H370](H370-chores-counted-as-changes.md).

**Test.** The trial `idle-mount-that-frees-a-file` failed 2 of 2 times without the fix.
