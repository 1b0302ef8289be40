# F231: a node that lacked a store held up a directory's move

**Found by** an independent test of [F201's fix](F201-a-search-saw-moves-out-of-order.md), which brought it in.

**How it showed.** A node had appended to a file, and lost its way to the store. Another node's `mv` or `chmod` of a directory above that file waited for as long as the cut lasted.

**Cause.** The node could neither commit nor answer, but went on renewing its lease. Only an overdue recall made it stop.

**Fix.** An overdue question from a mover does so too (`node/session.rs`). The mover then treats it as any silent node, so it keeps a mere append.

**Test.** `cut-from-a-store-stops-a-move-above`.

**Cost.** The move takes about two leases. The node is closed if the cut then outlasts `absence_timeout`. Like any silent node, it loses its unsynced work and its mount if it had renamed or deleted something beneath that directory, where the mover used to wait.
