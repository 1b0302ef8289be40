# L111: the loss of a direct read was forgotten when its file was closed

**How it showed.** An independent tester of the fix of [L80](L80-a-cleaned-page-goes-unheard.md) found it. After such a loss the program closed the file, which was then opened and synced. Every call returned 0.

**Cause.** The note of the loss went with the last handle. And the node learnt of a loss from the reader's page table, which says nothing once the file is unmapped.

**Fix.** The note stays until a sync of the file has failed, and the next `syncfs` fails too. That goes for a failed write-back as well, which the kernel forgets along with the file.
The node asks the kernel's cache whether the pages are there (`fuse/page_copies.rs`), as the read ends and at each close. It goes by the page table only if it can't open the file.

**Test.** The trial `direct-read-lost-before-a-close`.

**Cost.** After a failed write-back, two syncs can fail where one did. A note takes memory until its file is synced.
