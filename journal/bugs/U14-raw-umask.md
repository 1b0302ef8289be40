# U14: `shoal run` missed a umask that was set by a raw system call

**Found by** a review of the code.

**How it showed.** A program made 300 files, set its umask to 077 by a `syscall` instruction, and made one more. That got the mode 644.

**Cause.** A lease carries the umask, and the library heard of changes only through its hook.

**Fix.** The hook has gone, and the library asks the kernel before each new file or directory (`preload/umask.rs`). The call `umask` reads only by setting. That is safe with one thread, whose signals are blocked. Another thread could make a file under the wrong umask meanwhile, so a program with threads reads `/proc` instead.

**Test.** `run-misses-a-raw-umask`, with and without a thread, for a file and for a directory.

**Cost.** One system call for each new file. With threads, or a C library before 2.32, it is a read of `/proc/thread-self/status`.

**Not tried.** `pidfd_spawn` has no hook. It came with glibc 2.39, and we test on 2.36.
