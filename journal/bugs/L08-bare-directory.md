# L8: replacing a dead mount lost fsynced files

**How it showed.** On a user's mount, or root's without loop devices, a program that kept trying wrote and synced files while the mount was replaced. They landed on the bare directory.

**Cause.** Those mounts unmounted the dead one first. So did any mount before Linux 6.5, and `shoal restart` when a killed node was slow to die.

**Fix.** Root's mounts all go beneath the dead one, or on top where the kernel can't do that (`fuse/attach.rs`). `restart` aborts the connection and leaves the mount.

For a user neither way is open. `fusermount3` refuses a dead mount as its place, and also a directory that the user can't write, so making the directory unwritable isn't enough by itself.
Now the directory loses its owner's rights as soon as it is first covered. A replacement unmounts, mounts on a new directory beside it, and renames that into place.
Linux allows that rename from a mount namespace that lacks the mount, so a child makes one beforehand (`fuse/fusermount.rs`). Meanwhile calls get `EACCES`.

**Tests.** The trial `remount-uncovers-directory`; `a_users_dead_mount_is_replaced_safely_or_left_alone`. No test mounts on top, since this kernel doesn't need it.

**Cost.** Without user namespaces, or if the directory is another's, holds files or isn't local, or if the one above can't be written, a user's dead mount isn't replaced. One line says to stop the writers and unmount by hand.

An independent check ran root's case of the trial under a filter that refuses `MOVE_MOUNT_BENEATH`, and under one that refuses `fsopen`: nothing was lost, and `down` took all six stacked mounts away.
It broke a user's mount in [two ways](L31-renamed-over-a-mount.md), both mended.
