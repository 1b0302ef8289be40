# F119: a store that couldn't be written back was lost without a word

**Found by** an independent record of clients' requests.

**How it showed.** While a disk failed reads for 2 s, a write-back failed. Another program's sync took the error, and the first's syncs all succeeded. Or the mapping went on showing a store that the file lacked.

**Cause.** A descriptor that was opened later was told only if nobody had been. And the page stayed in the twin, clean.

**Fix.** The next sync of that very file always fails, and the twin's pages are dropped.
The store is still lost (`failed-read-undoes-a-store`). To keep it, news of damage must spare the cached items of a file that has dirty pages, or the write-back must outlive the file's lock.

**Test.** The trials `anothers-sync-hides-a-lost-store` and `second-msync-saves-nothing`.

**Cost.** None known.
