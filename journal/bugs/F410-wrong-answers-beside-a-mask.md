# F410: wrong answers beside a mask

Found by an independent test of users' rights.

**How it showed.** `changes` lacked the deletions of a tree that was moved under a mask. `not @name=…` went by a name that a mask hid.

**Cause.** `changes` left out all that is hidden now, on both sides. A search learnt of a cover only when a hit's path crossed it, and a name that rules a file out is in no hit.

**Fix.** Each side of `changes` is judged by where the file was then. A search first has its witness go to the masks in its caller's table.

The first fix believed that table, and an independent test broke it twice. A search missed a file that had replaced a masked one, since the kernel lifts such a mount only at the next lookup. And answers were empty if the searched directory was itself under a mask; it is now always open.

**Test.** The trials `changes-lacks-what-went-under-a-cover`, `search-goes-by-a-covered-name`, `search-misses-a-file-that-replaced-a-masked-one`, `search-is-empty-beneath-a-later-mount` and `search-is-empty-in-a-snapshot-bound-in-place`.

**Cost.** A caller with masks has their paths looked up for each search, for 2 s at most. A mask that isn't reached by then can still sway `not @name`.
