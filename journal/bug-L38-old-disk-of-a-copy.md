# L38: an old disk of a volume that had once been taken for a copy was served

**How it showed.** An independent tester of the operator's tools found it. A volume's only disk moved while its former store still ran, and so was marked as a copy. An old copy of it later turned up at a third address. The server that had seen the later syncs served it without them.

**Cause.** A copy's notes spoke only at its own address. A disk elsewhere counted as that copy only if it had reached them, which an old one hasn't.

**Fix.** The mark now records the start of the store with which the copy began. A disk that went through that start is on the copy's *line*, however far it has come, and all of that line's notes speak for it (`cluster/seen/servers.rs`).

**Test.** The trial `old-disk-of-a-copy`.

**Cost.** A store remembers 256 starts. A copy that is older than that, and moves, is held to its original's notes instead. The disk that the original left behind still goes its own way, since nothing says that it was meant to end.

**Still open.** That disk is served without what was synced after the move. The trial `disk-left-behind-while-served` is expected to fail. The very same steps try a backup out, after which the original must be served, so no fix is possible without the operator's word.
