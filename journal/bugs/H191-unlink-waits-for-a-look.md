# H191: `unlink` and `rename` took 100 ms on a user's mount

**How it showed.** An independent tester of the second fix of [L40](L40-cleared-after-an-append.md) found it. It took a file in the top directory that another node had resized.

**Cause.** The call's lookup waited for a look of the node's own. Without root, that finds the file through the top directory, whose lock the caller had. So the wait ran out.

**Fix.** A call that changes a name needs no size. Without root its lookup takes no look, and the kernel is made to disregard the answer's attributes, as it was after the wait (`before_entry` in `fuse/mounted/clearings.rs`).

**Test.** The trial `users-unlink-in-the-top-directory`, seen to fail.

**Cost.** Such a lookup reads its caller's call from `/proc`. By reading, a caller that can't be seen still waits, as does a `link` or an `O_EXCL` open that finds such a file in its way. Their answers are right.
