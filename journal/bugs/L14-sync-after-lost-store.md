# L14: a sync succeeded after a store was lost

**How it showed.** A page couldn't be written back at `munmap`, because its sector was damaged. A later `fsync` of the mount's directory succeeded.

**Cause.** The kernel was given the error, and tells only those who sync that very file. The node kept no note of it.

**Fix.** The mount notes each write-back that fails (`fuse/losses.rs`). Every descriptor that was open then, of any file or directory, fails its next sync, and so does the next `syncfs`.
One that is opened later fails if no other has, as on Linux. The node's exit fails too, unless a sync of that very file has.

The first fix failed only one sync. An independent check saw that another program's could use it up.

`shoal down` also exited with 0, and a warning, when a node was fenced or had no disk and lost its changes. A node that is stopping now keeps in its pid file whether all is saved.
`down` exits with 1 unless each node that it stopped has said so, whether that exited or had to be killed. A node that was dead before has told of its loss by its own exit and its dead mount.

**Tests.** The trials `sync-after-lost-store`, `every-sync-after-lost-store` and `down-after-lost-store`; `down_fails_if_a_node_turns_out_to_be_fenced_with_unsaved_changes`, and `with_no_store_down_fails_only_if_something_was_unsaved`.

**Cost.** An `EIO` goes once to each program with a descriptor open, though it may have nothing to do with the file.

**Changed tests.** Two tests make a node lose stores and end, and then have the harness run `down`, which must succeed: `a_mount_ends_if_its_pages_cannot_go_though_its_node_runs` and `a_paused_nodes_stores_go_with_its_lock_…`.
A `down` that still finds that node alive now rightly fails, so both first wait for its exit. A developer who didn't write that found them stricter than before. The wait follows every assertion, and the volume must still check clean.
It also requires that the node exits by itself, where `down` would have killed one that hung. `down_fails_if_a_node_turns_out_…` covers the other order.
