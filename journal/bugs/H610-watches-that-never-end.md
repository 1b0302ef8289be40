# H610: without `perf_event_open`, watches never end, and syncs fail (open)

**Found by** a review of [L600's fix](L600-watches-that-end.md).

**How it shows.** The node goes on watching every page that may have been pinned when it was dropped. At 256 MiB it lets some go, and fails the next sync, though nothing was lost.

**Cause.** Only that counter tells whether letting go of a page has freed it.

**Fix.** None was built. To end a watch without that answer would lose a slow read silently, and L600 has the other ways of getting it, none of which works. The mount could refuse writable mappings, but that would fail all the programs that use a file on one node.

**Test.** `sync-fails-without-perf-events` is expected to fail.
