# H623: a node that was stopped with its warden held up every lock

**Found by** a review of the rule that a leader waits for any warden whose machine still answers.

**How it showed.** After a failover no lock was granted until that node ran again, or was evicted. With no failover it kept all of its locks, most of which were on files that it had never used.

**The cause.** Only the former leader and the stopped node knew which locks it had. Any file might be mapped there.

| Option | Verdict |
|---|---|
| Grant what other nodes have declared, and new inodes | It is safe, but every path needs the root, which the stopped node may hold. Nearly every call would still wait |
| Close the node, and hold up only files' contents | The leader doesn't know which inodes are files, and a kernel keeps directories' ACLs too. Every older file would still wait |
| Copy each grant to the standbys | A grant would have to wait for that, and a lone server has no standby |
| Journal only mapped files | A kernel keeps the end of any file that is open for reading, so every append would still wait |
| **Journal each file before a kernel is given its pages, ACLs or size** | Built |

**The fix.** A mount lists those files in the journal (`node/kernel_files.rs`). The leader gives a *guard* the listed ones, and takes the node's other locks as others need them (`server/members/stand_ins.rs`).
Files that can be stored to are guarded exclusively, and the rest shared. If another node went with the old leader, it may have made an open file longer, so those are then exclusive too.
The token of the forfeit tells a later leader that it must ask that warden, and not just close the node.

**A wrong guess.** At first a guarded node's hello was refused until its warden had answered. One whose warden had been killed would then never have got back. It is now welcomed, and ends by itself if it has lost changes.

**Tests.** `stopped-node-holds-up-a-failover`, `stopped-nodes-files-wait-through-two-failovers`, `stopped-node-keeps-only-its-kernels-files`.

**The cost.** A feature that `shoal upgrade` turns on. The first `open` of a file for reading, lock on it, or look at its ACLs waits for the journal, unless the list has it. Files that are only written cost nothing.
After 32 such waits in a row the ranges begin to double, so any run of opens has at most about 150. A stopped node now loses its unsynced work if others need it, as a paused one does.

**What is left.** The listed files must wait, or that kernel would give old answers. So do their neighbours while the ranges are wide (`stopped-reader-of-many-files-holds-up-others`). An exact list would cost a flush for every `open`.
