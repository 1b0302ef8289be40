# U14: `shoal run` misses a umask that is set by a raw system call (open)

**How it shows.** A review of the code suspected it. A program made 300 files, set its umask to 077 by a `syscall` instruction, and made one more. That got the mode 644.

**Cause.** The preloaded library remembers the umask, and hears of changes only through its hooks (`preload/hooks.rs`).

**Fix.** None was tried. It could ask the kernel at each new file, which costs a read of `/proc/self/status`.

**Not tried.** `pidfd_spawn` has no hook either. It came with glibc 2.39, and we test on 2.36.

**Test.** The trial `run-misses-a-raw-umask` is expected to fail.
