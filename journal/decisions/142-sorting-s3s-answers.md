# 142: S3's answers are sorted in one place, and requests go by objects

**Problem (G7).** An independent test put a proxy and a busy bucket before released files. A 404 page made `check` call sound objects missing. One `503 SlowDown` or a short page of versions gave `EIO`. One `400 RequestTimeout` ended a release.

**Cause.** Three places decided. The library retried by status, our listing of versions didn't retry at all, and `explain` searched the library's message for S3's code, after the library had already called any 404 "not found".

| Option | |
|---|---|
| Rewrite passing errors to 503, for the library to retry | It leaves out our own listing, and a page with status 200 |
| **Sort beneath the library, and retry above it** | Chosen. `s3/answers.rs` is the HTTP client that the library uses, and `try_request` is the only loop |

An object is missing only at `NoSuchKey` or `NoSuchVersion`. Whatever makes no sense is tried again for a minute, and then counts as an outage, never as damage.
Reading the library showed two more holes of the kind: it takes any page with status 200 for an empty listing, and a bulk delete has its errors inside a success. Listings are now checked, and deletes are single. They were single requests already.

**Cost.** A download that breaks off starts again, where the library resumed it; one is 8 MiB at most. A wrong endpoint that answers 404 takes a minute to be reported. A bucket that gives no code with its 404 would look unreachable where an object is missing.

**Requests (G14).** `check` and `stage` asked once for each small file. Now `Neighbours` groups the chunks of one object. A plain check reads the last byte that any of them needs, and goes back file by file only if the object is cut short. `--data` and `stage` read 2 MiB at a time. Whole objects would save three requests in four again, but each of the checker's jobs would hold 32 MiB. Small files are fetched before it is known that they fit.

**Tests.** The trials `s3-*`. The two mocks of S3 are now one, `programs/mock_s3.py`.

## G15 stays open: a small write holds its file's lock while it waits for S3

Linux takes the inode's lock before it sends a write, and `chmod`, `rename` and `unlink` need that lock. The last two hold the directory's meanwhile. So the write must be answered without the bucket. These were thought through, and none was built:

| | |
|---|---|
| Parallel direct writes | The lock is then shared, but those calls need it exclusively |
| Have the kernel start the write again | FUSE has no such answer |
| Stage at each `open` for writing | It brings back F704 for Ganesha, stages a terabyte for one append, and misses a file that is released while open |
| Answer first, and finish in memory | The node couldn't give the inode up until S3 answers, so other nodes would wait instead |
| **Store the sector with its gaps noted** | The one that works. A field of the inode lists the bytes of stored sectors that are still the replica's. Writes subtract from it, reads lay the chunk over it, and staging fills it. An older node would read zeros there, so it needs a feature, a way for a transaction to know that it is on, and tests in the simulation |

## A page in place of an empty answer

[A check of the tests](171-check-of-the-tests-that-changed.md) found that the mock's proxy had lost its `ETag`. With one, its page passed for an upload, and `release` then failed at reading the object back.
S3 answers an upload and a deletion with no body, so a success that has one now counts as a passing error.

The mock answered a single deletion as S3 answers a bulk one. It now gives 204 with no body, as S3's reference says.
