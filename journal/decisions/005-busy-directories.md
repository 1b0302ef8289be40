# The times of a busy directory

## The problem

Adding a name changes the directory's inode: its times, and for a subdirectory its link count. So nodes that
hold different names ([04](004-locks-on-keys.md)) would still pass the inode round, a commit for each turn.

The kernel makes it worse. It asks for the attributes of every directory on a path in order to check
permissions, with the very request that `stat` sends. We can't tell who wants the times.

## The options

All but the last were rejected on paper.

1. **Exact, by recall.** A commit on every writer for each path walk through the directory.
2. **Exact, through the server**, which would keep the times in memory. Four or five round trips for each
   create, and state that must be rebuilt after a failover and undone after a death.
3. **Check permissions ourselves**, so that only `stat` asks. But the kernel then lets anybody open a FIFO or a
   device, and never tells us.
4. **Look in `/proc` for the caller's system call.** It can't be read while the caller is runnable.
5. **Let times be stale for a moment.** Programs that watch a directory's time for changes would miss some.
6. **Err the other way.** While nodes crowd a directory, hold its inode *jointly*. Each writer notes its changes
   in an item of its own, and `stat` says that the directory changed *now* and has one link.

## The choice

The sixth. A change is never missed, and one link is the convention for "not counted". Owner and permissions
are always exact. What is stored is always exact too: the stamps are summed by whoever next reads alone.

A directory is busy only when two nodes *queue* for it at once. Nodes that take turns, however fast, never
make it so, and see exactly what a local file system would show. It stops being busy about a second after the
last change; heartbeats carry the word, so that costs no message. [94](094-directories-that-many-nodes-share.md) adds a rule for five nodes or more.

## What it costs

For that second, two `stat`s of a busy directory differ though nothing happened between them, and its time can
then step back. The library's `stat` is always exact, and pays with a recall.
