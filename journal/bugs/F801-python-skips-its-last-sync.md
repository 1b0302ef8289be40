# F801: Python ended with 0, and without its last sync

**Found by** an independent test of the clients.

**How it showed.** A file was lost without a word if an exit handler had opened the `Node`, or if a daemon thread was making finalizers during the exit.

**Cause.** The last sync was a `weakref.finalize`. None runs once that module's exit handler is over, and that handler fails if its table changes under it.

**Fix.** The extension keeps each node until somebody has been told how its last sync went, and syncs the rest once the interpreter has ended (`python/src/last_sync.rs`). A forked worker, which never gets so far, closes its nodes without the finalizer.

**Test.** `python-joins-in-an-exit-handler`, `python-exits-beside-a-finalizer`.
