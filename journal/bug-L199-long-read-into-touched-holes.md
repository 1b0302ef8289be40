# L199: a long direct read into a sparse mapping loses pages if some were there before

**How it showed.** An independent tester of the fix of [L194](bug-L194-long-read-into-holes.md) found it. A lone program read one byte in each MiB of a sparse mapping, and then filled it by one direct read that outlasted a lease. In 4 runs of 4 the sync failed, and up to 159 pages were lost. That happened before the fix too.

**Cause,** by reading. That fix acts only at a fault on a multiple of 2 MiB. If those pages are there already, it never does, and the read reaches the bound on mapped holes.

**It is open,** and no fix was tried.

**Left to try.** Act at any fault of such a read, once it has added 2 MiB of holes since the last write-back. Better, give the holes their sectors without a write-back, which would mend [L197](bug-L197-write-back-exposes-a-long-read.md) too.

**Test.** The trial `long-direct-read-into-touched-holes`, which is expected to fail.

**A second way,** which another independent tester found: three such reads at once, each into a file of its own. Each looks only every 2 MiB, and together they pass the 4 MiB of slack. The fix of H196 made that worse, since before it four readers were safe. With four readers and default settings, a release build from before L194's fix lost nothing, and a dev build with both fixes lost pages in 4 runs of 4. The fixes stay because L194 took only one reader. `long-direct-reads-at-once` is expected to fail too.
