# W41: Python's `Node` put a large file in a directory that had been renamed away

**How it showed.** An independent tester of the clients found it. While `ingest` copied a file of over 1 MiB, a mount renamed its directory and made a new one. The file appeared in the old one. If that had been removed, the call gave `ENOENT`.

**Cause.** Such a file gets its name only when it is whole, and got it in the directory that was found before the copy began. [The fix of W4](W04-ingest-after-rename.md) covered only small files.

**Fix.** The path is followed again for the link (`python/src/library.rs`).

**Test.** `test_a_large_file_gets_its_path_though_its_directory_is_replaced_meanwhile`, seen to fail.

**Cost.** One more walk for each large file.
