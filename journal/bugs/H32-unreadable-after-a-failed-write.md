# H32: after a failed write, the mended disk of a store still gave `EIO`

**How it showed.** In the check's profile `flushes`, seed 57416, a store stopped with `EIO` at four starts after its disk had room again. In another run the store served, but servers exited:
"neither copy of the journal can be read", with the advice to restore the disks.

**Cause.** When the first write to a hole fails, ext4 in Linux 7.3.0 goes on listing that block as waiting for a place (`FIEMAP_EXTENT_DELALLOC`), though no page is dirty. Once the page has left the cache, which
[a store sees to as it starts](L01-failed-flush.md), every read of it gives `EIO`, until it is overwritten or the file system is mounted again. A script with no Shoal in it showed the same, twelve times of twelve.
The journal's next batch is such a block, in both copies. And a store with `--power-loss` reads a sector in order to tear it, so there the error stopped the store.

**Fix.** After `EIO`, a store asks whether the block has a place on the disk. If not, it reads as zeros, as it would after a remount (`store/medium/cache.rs`). A block that has a place still gives `EIO`.

**Test.** `a_sector_whose_first_write_has_failed_can_be_read_and_written` in the store's `media.rs`, which fails without the fix.

**Cost.** None.
