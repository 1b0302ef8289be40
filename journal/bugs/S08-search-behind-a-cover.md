# S8: a search showed files that another mount covers

**How it showed.** A user saw a name beneath a masked directory in three ways: by renaming a directory above it to and fro, after another node had renamed one, and by swapping its descriptor for `/proc`.

**Cause.** Covers were read as paths from the table of mounts, and looked up once in the volume, where those paths might lead elsewhere. The descriptor was judged by its inode number alone.

**Fix.** The table only says whether there can be a cover. If so, the way to each hit is followed through the caller's own mount, and each step must end at the inode that the search found (`fuse/control/witness.rs`).
A step onto another mount is a cover, and the file's other names are tried. Any other surprise has that file read again in a newer view. The descriptor's device is compared too.
Finding the covered inodes beforehand was rejected: looking up a cover's old path makes the kernel unmount it.

**Test.** The trial `search-behind-cover`, and `posix::users::a_cover_hides_its_directory_wherever_another_node_moves_that`.

**Cost.** Only for a caller without `CAP_SYS_ADMIN` whose mount has others on it: a lookup for each step to each directory that has hits. From another user namespace, or a root inside the mount, for each hit.
Those searches wait for locks, can end with 75 while a directory keeps moving, and can't count a file that is too deep for a path. A node that may not trace its callers refuses where it sees a cover.

**An independent check** showed a covered file in two more ways, both by a caller that takes a user namespace and an empty root, so that its table shows no mount. It worked on any node that lacks `CAP_SYS_PTRACE`.
It also worked on any other, if the caller starved itself until the node gave up reading its call, and took it for one that it may not trace. The trials `search-by-untraced-caller` and `search-by-starved-caller` failed so.
Now a starved caller is told to retry. A node that may not trace refuses a caller whose table lacks the volume, or that has a user namespace of its own: so it serves no chroot inside the mount.
A cover that is mounted after a search began is no leak: the caller could have opened what is beneath it.

**A descriptor from another mount namespace** still fooled such a node, since a request doesn't say which mount it came by (the trial `search-through-anothers-mounts`).
The node can't see the call, but a thread with the caller's file user and group may read its descriptors. It demands one that is of the searched directory, on a mount in the caller's table, which it has found bare.
Whichever descriptor the call was on, `find` would show as much through that one. The cost: root's node without `CAP_SYS_PTRACE` refuses an undumpable caller, and all other users if it lacks `CAP_SETUID` or `CAP_SETGID` too.
A user's node doesn't refuse that user, who has its keys. Passing the descriptor over a socket was rejected: that fails from another network namespace.

The check also killed a node in mid-search after `umount -l`, alone and with its warden and sentinel, and it died. It found [threads that piled up](S20-searches-pile-up.md) and [a busy mount](H28-busy-after-a-killed-search.md).
Beside renames on two nodes, 140 searches each gave every file once, and no covered one while its cover stood. The kernel detached the covers after some renames above them, [as it may](../../docs/differences.md).

An independent check of the descriptors, and of [H28](H28-busy-after-a-killed-search.md), ran their trials and read the code. It found no way round either.

**A second one did.** A user's node let every caller through whose descriptors it couldn't read, on the ground that only its own user can call. But one that has `CAP_SYS_ADMIN`, as a service may, mounts for all users.
There the covered file was shown as before (the trial `search-on-a-services-mount`, seen to fail). Now such a node refuses other users' searches, unless it may trace them or take their ids.
By reading, the number of any mount in the caller's table would do for the descriptor's, though a user can free one with `fusermount` and have it used again. It must now be a mount of this volume.
