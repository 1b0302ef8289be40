# W670: `release` doesn't always refuse a file that is mapped for writing (open)

**Who found it.** A review of the tests' history. `96a58f65` took the demand for that refusal out of `cold-data-in-s3`.

**How it shows.** Straight after a store, the file was refused in 150 tries of 150, and once each after `msync` and after six seconds. After a `stat` or a `read` on another node it was released, though still mapped.
`cold-data-in-s3` shows that stores to a released file are kept, so only the documented refusal is missing.

**Cause,** by inference. The refusal goes by whether the node has writable pages, and another node's access takes those away.

**Fix.** None was tried. It could go by whether the file is mapped through a descriptor with `O_RDWR`.

**Tests.** `release-just-after-a-store` makes the former demands, and passes. `release-of-a-mapped-file` adds the `stat`, and is expected to fail.
