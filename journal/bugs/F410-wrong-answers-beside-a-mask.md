# F410: wrong answers beside a mask

Found by an independent test of users' rights.

**How it showed.** `changes` lacked the deletions of a tree that was moved under a mask. `not @name=…` went by a name that a mask hid.

**Cause.** `changes` left out all that is hidden now, on both sides. A search learnt of a cover only when a hit's path crossed it, and a name that rules a file out is in no hit.

**Fix.** Each side of `changes` is judged by where the file was then. A search starts out knowing the masks in its caller's table.

**Test.** The trials `changes-lacks-what-went-under-a-cover` and `search-goes-by-a-covered-name`.

**Cost.** A caller with masks has their paths looked up for each search.
