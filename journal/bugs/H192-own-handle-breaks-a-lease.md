# H192: the node's own handle broke a program's write lease

**How it showed.** An independent tester of the fix of [L111](L111-loss-forgotten-at-a-close.md) found it. A lone program held a write lease (`F_SETLEASE`), read directly into its mapping, and called `msync`. It got `SIGIO`, which kills by default.

**Cause.** The node opened the file to read its pages from the kernel's cache. `O_NONBLOCK` spares the wait for a lease, but the kernel still begins to break it. The fix of [L190](L190-read-lost-to-a-set-mtime.md) uses the same handle.

**Fix.** The node doesn't open a file that is seen to have a write lease (`fuse/page_copies.rs`). It asks the program's descriptor, and only if there is none `/proc/locks`, which can be slow.

**What is left.** `/proc` shows no lease whose holder is outside the node's PID namespace, so setting an mtime breaks that. Never opening for such programs would bring [W141](W141-mtime-replaced-by-a-write-back.md) back for all of them.
By reading, a lease that is taken between the check and the `open` is broken too, and `F_SETLEASE` gets `EAGAIN` while the handle is open.

**Test.** The trial `lease-beside-a-write-back`, seen to fail. `unseen-lease-beside-a-set-mtime` is expected to fail.

**Cost.** A file with a write lease gets nothing from that handle: see W141 and [L193](L193-read-into-an-unreadable-file.md).
