# L91: appended bytes became zeros as a file was mapped for the first time

**How it showed.** By reading, during the fix of [L90](L90-cleared-before-a-new-mapping.md). It was then seen in every run, once a file had 200,000 mappings, none of them touched: the kernel goes through those before it clears the page.

**Cause.** That fix guards a file only once a page of it has been read. A `stat` that was answered before that, and changes the kernel's size, may be held up while the file grows and is mapped. It then clears the new bytes, and a store has them written back.
No second node is needed.

**Fix.** By the second rule of [L40](L40-cleared-after-an-append.md), only the node's own looks change the kernel's size. Such a look is guarded whenever the file is open for reading, whether or not it has had pages.
If it is closed, the look takes no lock, and an `open` for reading waits until it is through. The first read of pages couldn't, since the look may be waiting for that page.

**Test.** The trial `append-beside-a-slow-clearing`, whose first two cases fail without the fix. No trial holds a look up while the file is closed, which takes a preemption within a few instructions.
`append-beside-a-first-mapping` aims at that, but has never failed.

**Cost.** That of L40, which now falls on every file that is open for reading.
