# S14: moving a directory into a deep tree hung, and stalled other nodes

**How it showed.** A user moved a directory to the bottom of 15,000 or 60,000 others. The call never returned, and others' calls waited.

**Cause.** The check for a loop held every ancestor in one transaction. Each that was lacking made it start again, under the node's mutex, and its pins were merged in quadratic time.

**Fix.** A transaction climbs through 128 directories at most (`node/fs/ancestors.rs`). Every move of a directory to a new parent also shares one lock, on keys that no item has. A deeper move
takes that lock for itself, and then climbs in a transaction for each step. Finding a directory's path goes step by step too.

Fetching the ancestors first and keeping the one large transaction would still have needed them all locked at one moment, which a node with `max_locks` may never manage. Refusing deep moves would have been a new limit.

**Tests.** The trials `move-into-deep-directory` and `rename-into-a-deep-directory`. `posix::moves::deep_moves_make_no_loop` races deep moves against each other and against shallow ones.

**Cost.** A node's first move of a directory in a while takes one more lock. While a deep move climbs, other nodes' moves of directories to new parents wait.

An independent check read the climb and its lock, and found no fault.
A second, at a depth of 3,000, exchanged directories, tried loops, moved the top from another node, and moved in and out from two nodes at once. Every answer was right.
