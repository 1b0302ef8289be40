# H24: a user's mount that was named by a link was left dead

**How it showed.** After SIGTERM the mount stayed, and `shoal mount` couldn't replace it.

**Cause.** The path was only made absolute. `fusermount3 -u` doesn't follow a link at the end of a path.

**Fix.** The mount resolves its place once, by opening it with `O_PATH`, which asks nothing of a dead mount (`attach::resolve`).

**Test.** The trial `user-mount-by-link`.

**Cost.** None.

An independent check mounted over a dead mount through a link in the middle of its path, as root, and SIGTERM took it away.
