# W198: an mtime was replaced if the thread that had stored was gone

**How it showed.** An independent tester of the fix of [L190](L190-read-lost-to-a-set-mtime.md) found it. On a user's mount, a worker thread stored to a mapping and ended. The program then called `futimens`, while another process renamed the file. About 3 calls in 100 took a second, and their mtime later became the present time.

**Cause.** To write the stores back, the node borrowed the file from the first thread that had faulted. With that gone, it looked the file up in the top directory. The rename held that directory's lock and waited for the caller, so the node gave up.

**Fix.** It borrows the caller's own descriptor, if there is one (`fuse/page_copies.rs`).

**What is left,** by reading, as part of [W141](W141-mtime-replaced-by-a-write-back.md): a caller that sets the time by name, and doesn't have the file open.

**Test.** The trial `users-mtime-after-a-worker-has-ended`. Without the fix, 5 mtimes of 104 were replaced.

**Cost.** A look through the caller's descriptors.
