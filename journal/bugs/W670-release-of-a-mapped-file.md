# W670: `release` didn't always refuse a file that is mapped for writing (partly open)

**Who found it.** A review of the tests' history. `96a58f65` took the demand for that refusal out of `cold-data-in-s3`.

**How it shows.** Straight after a store, the file was refused in 150 tries of 150, and once each after `msync` and after six seconds. After a `stat` or a `read` on another node it was released, though still mapped.
`cold-data-in-s3` shows that stores to a released file are kept, so only the documented refusal is missing.

**Cause,** by inference. The refusal goes by whether the node has writable pages, and another node's access takes those away.

**Fix.** It goes by whether the file has had a fault since it came to be open with `O_RDWR` on that node.

**What is left.** Linux sends no request for an `mmap` that is passed through. So a mapping that has never been touched can't be told from an open descriptor, and to refuse all of those would fail harmless programs.

**Cost.** A file that has been unmapped is refused until its descriptor is closed.

**Tests.** `release-just-after-a-store` makes the former demands, and passes. `release-of-a-mapped-file` adds the `stat`. `release-of-an-untouched-mapping` is expected to fail.
