# L15: under `shoal run` a program lost its `fcntl` locks

**How it showed.** `run-keeps-locks`: a program made a file, opened it again and locked it. Another node got the lock, and SQLite lost a committed row.

**The cause.** The first descriptor was still a placeholder. Swapping it opens the file, copies that descriptor over the placeholder and closes it, and any close ends a process's locks on the file.

**The fix.** Before `fcntl` or `lockf` takes a lock, every placeholder of that file is swapped (`before_lock` in `preload/descriptors.rs`). If that fails, so does the lock, with `ENOLCK`.
The file can get no new one afterwards, since opening it through the mount has ended its lease. Placeholders of other files stay, so a lock on a local file waits for no node.

**The test.** The trial.

**Cost.** One `statx` for each lock call while the process has placeholders.

**A lock by a raw system call.** An independent check ran that case, and the lock was lost (`run-keeps-raw-locks`, seen to fail). So a file's placeholders are now also swapped when the program
opens it again through the mount (`before_open` in `preload/by_path.rs`). That takes one more `statx` for each such `open` while the process has placeholders.

**What remains.** If that `open` goes past the C library too, the lock is still lost: `run-keeps-locks-of-a-raw-open`, expected to fail.
Untried: have the node take the `FLUSH` of the library's own `close` for no close at all. That would make both guards needless.
