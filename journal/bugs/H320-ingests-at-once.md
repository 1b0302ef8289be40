# H320: `ingest(skip_existing=True)` raised `FileExistsError` beside another run

**How it showed.** A user reported it, and an independent tester of the clients found how to repeat it. Two ingests of the same files ran at once, and one stopped at a file that the other had just made.

**Cause.** It asked whether the name existed, and then wrote. The name can be taken in between. Only a `Node`'s files of up to 1 MiB were skipped by the outcome of the write itself.

**Fix.** Every write is now. The question before it only saves reading the source. A `FileExistsError` from the caller's iterable is still raised.

**Test.** `test_an_ingest_skips_a_file_that_is_made_while_it_reads_the_source` in `python/tests/test_files.py`. Its source is a FIFO, so the other writer always comes in time. Three of its four cases fail without the fix.
