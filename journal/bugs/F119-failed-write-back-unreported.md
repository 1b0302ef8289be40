# F119: a store that couldn't be written back was lost without a word

**Found by** an independent record of clients' requests.

**How it showed.** While a disk failed reads for 2 s, a write-back failed. Another program's sync took the error, and the first's syncs all succeeded. Or the mapping went on showing a store that the file lacked.

**Cause.** A descriptor that was opened later was told only if nobody had been. And the page stayed in the twin, clean.

**Fix.** The next sync of that very file always fails, and the twin's pages are dropped.

That still lost the store. The write-back had to read the inode and a span, which news of damage or a full cache had thrown out, and for a file's last page the old sector.
Now it reads only that sector. A fault fetches those items, and they stay cached while the page may be dirty (`node/locks/promises/needed.rs`).
News of damage takes such pages back at once, so the stores become one more change that crossed the news, and those are kept.

**Undone.** In `514c7d59` the last page replaced its whole sector, and so read nothing. But three tests of how a lost store is reported bring the loss about by that very read: `every-sync-after-lost-store`, `down-after-lost-store` and `stores_that_were_held_and_failed_fail_the_sync`. They need another fault first. Until then `failed-read-undoes-a-store-to-a-last-page` is expected to fail.

**Not chosen.** A write-back that tries again until the disk reads would hold the file's lock for good under lasting damage.

**Test.** The trials `anothers-sync-hides-a-lost-store`, `second-msync-saves-nothing`, `failed-read-undoes-a-store` and `failed-read-undoes-a-store-to-a-last-page`.

**Cost.** If those items alone overfill `item_cache_bytes`, the pages are dropped, and programs fault them in again.
