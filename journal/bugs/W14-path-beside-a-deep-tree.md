# W14: beside one very deep tree, a search gave other files wrong paths

**How it showed.** A file more than 32,768 directories deep came first in a batch. A shallow file after it was then given without the first names of its path.

**Cause.** A climb keeps only the lowest 32,768 names. It remembered paths for all those directories, though the names above them had been left out.

**Fix.** After such a climb, only directories that are too deep for any path are remembered.

**Test.** The trial `path-beside-deep-tree`.

**Cost.** None, but for further climbs in such a tree.

**An independent check** read the fix, and found no way to break it.
