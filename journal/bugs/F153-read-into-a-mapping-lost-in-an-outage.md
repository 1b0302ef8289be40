# F153: after an outage, a `read` into a mapping returned without its bytes

**Found by** an independent test of the core.

**How it showed.** Two nodes read from the same volume into their own pages of one mapped file, and the store stood still for 4.5 s. A `read` then returned its full count, and its buffer kept the old bytes. A later sync failed.

**Cause.** A node that has had no lease discards [late bytes](K6-a-write-that-a-merge-undid.md) if the file has changed meanwhile, since they might undo that change.
It did so until its next periodic look. So it also discarded those of a read that it answered itself, after the outage and under the file's lock.

**Fix.** Before such an answer, the node discards what has landed so far, and notes the time (`Pins::discard_overwritten`). Whatever lands afterwards is merged.

**Test.** `read-into-a-mapping-lost-in-an-outage`.

**Cost.** One more look at the file's watched pages after an outage.
