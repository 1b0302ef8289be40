# H23: a damaged page of the free tree was never mended

**How it showed.** After one bad bit in a leaf, the checker reported it at every run, and nothing that it advised helped.

**The cause.** The leader rebuilds the tree when it meets a bad page, but read only those beside space that was freed or wanted.

**The fix.** It reads the whole tree, about ten leaves after each settlement that isn't pressed: as it takes over, and again an hour after each round (`server/space/patrol.rs`).

**The test.** The trial `free-tree-stays-damaged`.

**The cost.** Those reads. A rebuild, which reads all items, may now begin when nobody had needed the page.

An independent check read the patrol, and ran nothing more.
