# F408: a container read a masked directory through `.snapshots`

Found by a review of the code.

**How it showed.** A directory was covered by a tmpfs. Its files could be read in any snapshot.

**Cause.** A mount lies on one live name, and the kernel knows of no tie between that and a snapshot's.

**Fix.** Each lookup in a snapshot reads its caller's masks from its table of mounts (`fuse/control/confines.rs`). A mask hides the covered directory's inode, and whatever had its path from any directory above it (`node/snapshots/masks.rs`). Searches go by the same. Refusing all snapshots to a caller with any mask was simpler, but one tmpfs on a host would have ended restores for all its users.

The first version missed that a caller in a user namespace of its own can bind a snapshot, and drop the masked mount from its table. Such a caller is now refused unless its table has the volume's root.

It also believed the table's paths. A user who kept swapping the directory above a mask with another reached the masked file in 82 tries of 1,442. Reading the table twice wouldn't do, since the kernel moves a name only after we have answered the rename. A first mend doubted the mask's last name while a directory above it had a recent `ctime`.

That missed a directory that had another name in the snapshot, and a renamer that was starved for 3 s. `changes` didn't heed the doubt at all.

**The table's paths are now followed through the kernel's own names,** as the mount has them (`fuse/mounted/masks.rs`). A step counts only if it has stood still since before the table was read, and no rename of it is left for the kernel to make.
Otherwise any file with the mask's last name is in doubt, and any directory that the kernel has or just had under that name. A lookup of one waits for up to 3 s, and is then refused; `changes` fails as a search does.
An independent test found that we had missed another node's rename within one parent: the mount has the new name before the kernel does, and took the mask for one on a file. Such a directory now counts as moving too (`mask-renamed-on-another-node-opens-a-snapshot`).
It also saw the mount's own lookup unmount a mask, which [cordons](../decisions/cordons-round-moved-directories.md) mended (`snapshot-reader-unmounts-a-mask`).
We didn't ask the caller's kernel for the mask's parent: a lookup that crosses a rename can unmount the mask.

**Test.** The trials `snapshot-shows-a-covered-directory`, `masks-hold-in-a-snapshot`, `moving-mask-holds-in-a-snapshot`, `moving-mask-of-a-renamed-directory` and `changes-heeds-a-moving-mask`.

**Cost.** A request for each name of each path in a snapshot. An ordinary caller's table is read every 20 ms, and for each name if it has masks. A rootless container that is given only a snapshot's directory can't read it.

**An independent test of the fix** found F420: masks are followed on the live volume, so damage there closed a sound snapshot. That is over, since they go by the kernel's names (`live-damage-closes-snapshots-beside-a-mask`). Following them also took locks from a paused node, which lost its work. Now only the end of this node's own rename above a mask is looked up, once (`snapshot-reader-fences-a-paused-node`).

It also found that a caller outside the mount's PID namespace passed all masks. We had taken it for one of the host's, but it can be a sibling container's, and nothing tells the two apart. It is now refused, as its searches always were (`sibling-container-passes-masks-in-a-snapshot`). That costs the host's programs the snapshots of a mount that runs in a container.

A sandbox whose root is a snapshot's directory is still refused (`rootless-sandbox-cant-read-a-snapshot`). Its table is the same as that of a user who has left a mask behind.
