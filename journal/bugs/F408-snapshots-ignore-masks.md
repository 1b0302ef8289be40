# F408: a container read a masked directory through `.snapshots`

Found by a review of the code.

**How it showed.** A directory was covered by a tmpfs. Its files could be read in any snapshot.

**Cause.** A mount lies on one live name, and the kernel knows of no tie between that and a snapshot's.

**Fix.** Each lookup in a snapshot reads its caller's masks from its table of mounts (`fuse/control/confines.rs`). A mask hides the covered directory's inode, and whatever had its path from any directory above it (`node/snapshots/masks.rs`). Searches go by the same. Refusing all snapshots to a caller with any mask was simpler, but one tmpfs on a host would have ended restores for all its users.

The first version missed that a caller in a user namespace of its own can bind a snapshot, and drop the masked mount from its table. Such a caller is now refused unless its table has the volume's root.

It also believed the table's paths. A user who kept swapping the directory above a mask with another reached the masked file in 82 tries of 1,442. Reading the table twice wouldn't do, since the kernel moves a name only after we have answered the rename. So while a directory above a mask has a recent `ctime`, any file with the mask's last name is in doubt. Its lookup waits for up to 3 s, and is then refused.

**What is left,** by reading: a user who keeps its renaming thread off the processor for over 3 s could still win that race. So could any, if the masked directory had another name in the snapshot. Asking the caller's kernel for the mask's parent would close it.

**Test.** The trials `snapshot-shows-a-covered-directory`, `masks-hold-in-a-snapshot` and `moving-mask-holds-in-a-snapshot`.

**Cost.** A request for each name of each path in a snapshot. An ordinary caller's table is read every 20 ms, and for each name if it has masks. A rootless container that is given only a snapshot's directory can't read it.

**An independent test of the fix** found F420: masks are followed on the live volume, so damage there closed a sound snapshot. Such a mask now goes by its path and name (`live-damage-closes-snapshots-beside-a-mask`). Following them also took locks from a paused node, which lost its work. It is now a chore, so the reader waits for that node, for up to `absence_timeout` (`snapshot-reader-fences-a-paused-node`).

It also found that a caller outside the mount's PID namespace passed all masks. We had taken it for one of the host's, but it can be a sibling container's, and nothing tells the two apart. It is now refused, as its searches always were (`sibling-container-passes-masks-in-a-snapshot`). That costs the host's programs the snapshots of a mount that runs in a container.

A sandbox whose root is a snapshot's directory is still refused (`rootless-sandbox-cant-read-a-snapshot`). Its table is the same as that of a user who has left a mask behind.
