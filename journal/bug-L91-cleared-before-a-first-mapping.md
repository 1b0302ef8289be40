# L91: appended bytes can become zeros as a file is mapped for the first time (open)

**How it showed.** By reading, during the fix of [L90](bug-L90-cleared-before-a-new-mapping.md). It hasn't been seen.

**Cause.** That fix guards a file only once a page of it has been read. A `stat` that was answered before that, and changes the kernel's size, may be held up while the file grows and is mapped. It then clears the new bytes, and a store has them written back.
No second node is needed.

**Fix.** None has been tried, for lack of time. To guard every file would make a `stat` of any growing file take its exclusive lock. The first read of pages can't wait for such a caller, which may be waiting for that page.
An `open` for reading could, if answers to files that are already open were guarded.

**Test.** The trial `append-beside-a-first-mapping` aims at it, and is listed as expected to fail. It passed all 3 times that it was run.
