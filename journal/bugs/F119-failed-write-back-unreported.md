# F119: a store that couldn't be written back was lost without a word

**Found by** an independent record of clients' requests.

**How it showed.** While a disk failed reads for 2 s, a write-back failed. Another program's sync took the error, and the first's syncs all succeeded. Or the mapping went on showing a store that the file lacked.

**Cause.** A descriptor that was opened later was told only if nobody had been. And the page stayed in the twin, clean.

**Fix.** The next sync of that very file always fails, and the twin's pages are dropped.

That still lost the store. The write-back had to read the inode and a span, which news of damage or a full cache had thrown out, and for a file's last page the old sector.
Now it reads nothing, since the last page replaces its whole sector. A fault fetches those items, and they stay cached while the page may be dirty (`node/locks/promises/needed.rs`).
News of damage takes such pages back at once, so the stores become one more change that crossed the news, and those are kept.

**Tests that were replaced.** Three tests of how a lost store is reported brought the loss about by that very read: `every-sync-after-lost-store`, `down-after-lost-store` and `stores_that_were_held_and_failed_fail_the_sync`.
So the fix was undone once. They now store to a file that was made immutable while their node was paused, and assert the same. That showed a second sync giving the cause's own error, `EPERM`, in place of `EIO`.
`a_store_that_was_held_replaces_a_damaged_last_sector` has the former fault, and demands the store. `sync-after-refused-store` has the loss that `sync-after-lost-store` no longer meets.

**Not chosen.** A write-back that tries again until the disk reads would hold the file's lock for good under lasting damage.

**Test.** The trials `anothers-sync-hides-a-lost-store`, `second-msync-saves-nothing`, `failed-read-undoes-a-store` and `failed-read-undoes-a-store-to-a-last-page`. That one can pass by luck, so `store-to-a-last-page-needs-no-read` forces its case.

**Cost.** If those items alone overfill `item_cache_bytes`, the pages are dropped, and programs fault them in again.
