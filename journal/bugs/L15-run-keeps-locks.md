# L15: under `shoal run` a program lost its `fcntl` locks

**How it showed.** `run-keeps-locks`: a program made a file, opened it again and locked it. Another node got the lock, and SQLite lost a committed row.

**The cause.** The first descriptor was still a placeholder. Swapping it opens the file, copies that descriptor over the placeholder and closes it, and any close ends a process's locks on the file.

**What was tried first.** A file's placeholders were swapped before any lock on it, and then also before it was opened again. Each guard missed the next call that went past the C library:
`run-keeps-raw-locks`, and then `run-keeps-locks-of-a-raw-open`. Doing without the close isn't possible, since no call opens a file at a chosen number.

**The fix.** The node knows that close for what it is. Just before it, the library names its thread in the ring (`preload/reopen.rs`). The node answers that thread's next `FLUSH` and ends no lock (`fuse/rings/swaps.rs`).
The kernel keeps no `fcntl` locks of its own for a mount. Signals are blocked meanwhile, so the close can't be a handler's, and other threads' closes count as ever. Both guards are gone, but for `F_SETLEASE`.

**The tests.** Those three trials, and `run-ends-locks-when-due`, which also demands that the program's own close ends the lock, from another PID namespace too. Each was seen to fail before.

**Cost.** The node reads `/proc` twice for each swap, and looks at one word of each ring for each close. A lock or an `open` no longer takes a `statx`. The ring's version is 4.

An independent check raced 1,200 swaps against locks and closes on eight threads, as root and as a user. No lock was lost or kept. Killing a program in a swap showed [H34](H34-killed-in-a-swap.md).
