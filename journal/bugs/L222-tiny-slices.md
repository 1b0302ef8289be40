# L222: very short slices can still stop a volume of shared prefixes from deleting (open)

**How it showed.** While testing the fix of [L102](L102-shared-prefixes-of-format-7.md), its volume was led with `compact_slice_entries` at 8,192 or 15,000. The default is 8 Mi. Deleting stopped with `ENOSPC`.

**The cause,** by reading, is L102's. That setting counts whole tags, and each slice is a segment with two long positions in the leader's state. Nothing keeps space for the state that a compaction will add.

**What was tried.** L102's rewriting of an index that is cut too finely, under a new leader with the usual setting. It freed the volume in one run of three.
Also, letting the setting limit only what a slice stores, and reading whole tags up to the default. Then 400 files were deleted at 8,192 and, slowly, at 2,000, but deleting still stopped at 300. That would pass the trial and leave the cause, so it wasn't kept.
Left to try: no slice so short that its positions take more than it does, whatever the setting. A test of `tags` demands such slices now.

**Test.** The trial `tiny-slices-of-shared-prefixes` is expected to fail.
