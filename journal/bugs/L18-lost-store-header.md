# L18: one lost sector of a store's own made an intact volume unusable

**How it showed.** With the first sector of `chunk-0000` or the last of `state` wiped, the store never started again.

**Cause.** Both copies of the count of flushes shared a sector, and the counts at the end of `state` were kept once. So were the file `disk` and a block device's first line.

**Fix.** Everything that a store keeps for itself has a twin in another sector, and a store mends a bad copy as it starts. `state` is two equal halves, and has the disk's size too. A sector that gives `EIO` counts as lost.
On a block device the line's twin is believed only if nothing else is in the first MiB, since it could outlast a file system made over the store.

**Test.** The trial `lost-store-header`, and `no_one_sector_of_a_stores_own_is_needed` in the store's `media.rs`.

**Cost.** Each flush writes one more sector. Older stores' directories and devices still open, but an older build can't read the new `state`.

An independent check wrote noise over one sector at a time of `disk`, `state` and the head of `chunk-0000`, eight in all. The volume was served each time.
