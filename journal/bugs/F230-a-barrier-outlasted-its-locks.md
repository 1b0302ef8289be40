# F230: a search gave a false path beside a busy writer

**Found by** an independent test of [F201's fix](F201-a-search-saw-moves-out-of-order.md).

**How it showed.** One node renamed a directory while it also wrote a large file, and another renamed a file beneath. A search gave the directory's new name with a name that the file had lost before. There was no fault.

**Cause.** The other nodes' answers count only while the mover keeps its locks. But after those answers it could wait for room, which gives its locks up, and it didn't ask again.

**Fix.** Any further wait makes it ask again. So that a node which is always short of room gets through, an operation isn't held back a second time just after the answers.

A review found the same mistake with silent nodes. Once the names beneath a directory had been taken, any later silence was put down to the same node. They are now taken again if a node has fallen silent since.

**Tests.** `search-gives-a-false-path-beside-a-busy-writer`, and `search-shows-a-deleted-file-beside-a-busy-writer` for the leak that goes with it.

**Cost.** One more round of questions after such a wait.
