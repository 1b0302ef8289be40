# H231: one start of the new store kept a cluster of format 7 from its own disk

**How it showed.** An independent tester of the operator's tools found it. The package was upgraded, and only the store restarted. It rightly refused the older clients. But the older store then called the sound directory an old copy, and the mounts could never save.

**Cause.** Each start saves the file `state`, and since [L18](L18-lost-store-header.md) that has another layout.

**Fix.** The save of a start keeps the layout of format 7, if it finds that (`store/medium/files.rs`). Any later save is for a client of this build, and writes the new one.

**Test.** The trial `store-upgraded-too-soon` checks the layout. The tester's own case, with a build of format 7, was run again by hand.

**Cost.** None.
