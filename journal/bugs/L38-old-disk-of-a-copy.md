# L38: an old disk of a volume that had once been taken for a copy was served

**How it showed.** An independent tester of the operator's tools found it. A volume's only disk moved while its former store still ran, and so was marked as a copy. An old copy of it later turned up at a third address. The server that had seen the later syncs served it without them.

**Cause.** A copy's notes spoke only at its own address. A disk elsewhere counted as that copy only if it had reached them, which an old one hasn't.

**Fix.** The mark now records the start of the store with which the copy began. A disk that went through that start is on the copy's *line*, however far it has come, and all of that line's notes speak for it (`cluster/seen/places.rs`).

**Test.** The trial `old-disk-of-a-copy`.

**Cost.** A store remembers 256 starts. A copy that is older than that, and moves, is held to its original's notes instead.

**The disk that was left behind** still went its own way, and was served without what was synced after the move. That was thought to be just like trying a copy out. But in a move the original's own servers go to the new disk.
So a server records its address with each place. A disk has *moved*, though its former store runs, if all of this holds: that very server has served the original, the disk has all that the original has, and nobody leads the original for three seconds.
The trial `disk-left-behind-while-served` shows that, and `standby-tries-a-copy` that a copy is still one otherwise. `old-disk-of-a-copy` and `old-disk-after-a-move-back` now change the server's port, so that they still begin a line.

That costs three seconds at such a start. If an up-to-date copy is tried out by the stopped original's server at its usual address, the original needs `--accept-rollback`, as it does if its store is stopped.

**Still open.** If the servers change their addresses too, or the original is led meanwhile, the steps are those of rehearsing a repair (`copy-takes-added-disk`), after which the original must be served.
No fix is possible without the operator's word. The trial `disk-left-behind-by-new-servers` is expected to fail.
