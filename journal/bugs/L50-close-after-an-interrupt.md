# L50: Python's `close` returned without saving, after one that was interrupted

**How it showed.** An independent tester of the clients found it. During a short outage a signal interrupted `Node.close()`. The next `close()` returned at once, the exit saved nothing, and the file was lost.

**Cause.** The first call marked the node as closed before it had left, and the interrupt cancelled the leaving.

**Fix.** The leaving goes on, and every later `close` waits for it and has its outcome (`python/src/library.rs`). So does the exit. A `Mount` stays open if its `close` is interrupted, and repeats the error if that failed.

**Tests.** `test_a_close_saves_though_an_earlier_one_was_interrupted` and `test_a_sync_fails_if_the_mount_died_with_the_changes`, both seen to fail.

**Cost.** None.
