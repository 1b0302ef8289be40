# H12: a search over hard-linked copies never completed beside a writer

**How it showed.** In the last of 30 copies made by `cp -al`, a search ended with 75 every time, if anything else was being merged.

**Cause.** The directory of each name was read by itself, so a batch took longer than a view lasts. It then began again from nothing.

**Fix.** A batch that loses its view keeps its hits, and the next begins with the file that it was at. One that gets nowhere is halved. The directories of a file's names are fetched 256 names at a time.

**Test.** The trial `hard-linked-copies`.

**Cost.** None. One file's names must still all be tried in one view.

**An independent check** read the fix, and found no way to break it.
