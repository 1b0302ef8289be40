# H19: under `shoal run` a program hung with its signals blocked

**How it showed.** `run-never-hangs`: after `pthread_cancel`, or a `close` by a raw system call, the next new file hung, and only `SIGKILL` ended the program.

**The cause.** The library meant to call only the kernel, but Rust's `OwnedFd` closes through the C library. That is our own hook, which waited for the lock that its thread held. It is also where a cancelled thread ends, with the lock still held.

**The fix.** The library's descriptors are of its own type, which closes by a raw call (`preload/fd.rs`). Its only other calls that could be cancelled are the `fopen` and `fclose` of a stream, and cancellation is off during those.

**Tests.** The trial, and `the_library_calls_no_hook_of_its_own_and_no_old_form_of_a_function`, whose program defines `close` and its like as traps. A list of the library's imports can't tell: the code that prints a panic imports them all.

**Cost.** None.

An independent check read the fix and ran its trials again. It tried no new case.
