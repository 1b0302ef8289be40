# H27: truncations from two nodes stall a mapped load, and can end in `SIGBUS`

Not mended. The build from before these fixes has it too.

**How it showed.** Two nodes resized one file over and over, and each loaded a byte of its last page that was never cut off. On one node the truncation and the load both stood still, and after 43 s the load got `SIGBUS`. If the last page was only being read ahead, both went on after 14 s.

**Cause.** The kernel's stacks show the truncation, already answered, waiting in `truncate_pagecache` for the page that is being read. The rest is from reading.
The other node has meanwhile made the file shorter, so `read_pages` (`fuse/mounted/ends.rs`) gives no last page until the kernel has the smaller size. But the kernel takes in no size until its truncation is over. The read fails after 14 s, and the fault takes the page again before the truncation is through with it.

**Leads,** both untried. Keep the file's lock until the truncating thread is seen to have left the kernel. And a read of several pages is only reading ahead, so it could fail at once.

**Test.** The trial `truncate-beside-a-fault`, which is expected to fail.

**On one node too.** Appends, truncations and `sendfile` of one log stall each other for 30 s or more, with no fault. There an append or a truncation waits for the page that `sendfile` is reading. The kernel takes in no size during an append either, so it looks like the same circle. The trial is `sendfile-beside-truncation`, which showed it in two runs of four, one of them on the build from before.
