# S8: a search showed files that another mount covers

**How it showed.** A user saw a name beneath a masked directory in three ways: by renaming a directory above it to and fro, after another node had renamed one, and by swapping its descriptor for `/proc`.

**Cause.** Covers were read as paths from the table of mounts, and looked up once in the volume, where those paths might lead elsewhere. The descriptor was judged by its inode number alone.

**Fix.** The table only says whether there can be a cover. If so, the way to each hit is followed through the caller's own mount, and each step must end at the inode that the search found (`fuse/control/witness.rs`).
A step onto another mount is a cover, and the file's other names are tried. Any other surprise has that file read again in a newer view. The descriptor's device is compared too.
Finding the covered inodes beforehand was rejected: looking up a cover's old path makes the kernel unmount it.

**Test.** The trial `search-behind-cover`, and `posix::users::a_cover_hides_its_directory_wherever_another_node_moves_that`.

**Cost.** Only for a caller without `CAP_SYS_ADMIN` whose mount has others on it: a lookup for each step to each directory that has hits. From another user namespace, or a root inside the mount, for each hit.
Those searches wait for locks, can end with 75 while a directory keeps moving, and can't count a file that is too deep for a path. A node that may not trace its callers refuses where it sees a cover.
