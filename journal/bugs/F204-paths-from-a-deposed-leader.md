# F204: `shoal paths` believed a deposed leader

**How we knew.** An independent test of the core found it. A node that was cut off along with the old leader gave a file's former name, after a rename had been synced under the new one.

**The cause.** Snapshots of the index and matches each checked who leads. A search that needs no index asked for neither.

**The fix.** `server/search/mod.rs` confirms every answer with the disk, unless it is on a short list of those that are confirmed otherwise. That covers the walks of `du` too.

**Tests.** The trial `paths-from-a-deposed-leader`.

**The cost.** A round trip from the leader to the first store for each new view.
