# F142: a mount on a file doesn't follow another node's rename (open)

**Found by** an independent test of the mount.

**How it shows.** A container has `/dev/null` bound over `key`. Another node runs `mv key key.old`, and the container can read `key.old`. If its own node renames the file, the mount moves along.

**Cause.** The kernel moves a directory when it finds it under a new name. For a file it makes a second name, and the mount stays on the first.

**What might mend it.** The node could make a `rename` of its own through the mount, and answer it without a change. That moves mounts in other namespaces. It would have to know the kernel's names for all files, and be told of each rename first, as it is for directories.
That is a new design, with a round trip for each rename of a file that another node has seen. It hasn't been tried.

**Tests.** `mount-on-a-renamed-file` is expected to fail.
