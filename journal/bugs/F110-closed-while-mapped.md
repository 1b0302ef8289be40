# F110: `IN_CLOSE_WRITE` comes before a mapping's last store (open)

**Found by** an independent test of the mount.

**How it shows.** A program maps a file, closes it, stores and unmaps. A watcher gets its only event at the `close`, and a read lease is granted from then on.

**Cause.** A mapping holds the twin, and not the visible file. Linux sends the event, and stops counting the writer, before it tells the node of the `close`.

**Fix.** None was built. The only way to raise the event is for the node to open the file for writing, and close it. By reading, that would harm programs which are right today:

- The node hears of `munmap` only afterwards. So its descriptor would give `ETXTBSY` to a build that runs what it has just linked, and `EBUSY` to an `umount`.
- It can't always tell which of `close` and `munmap` came first, so watchers would get events twice.

Those could be guarded: by holding back an `exec`, by opening through a detached mount, and by doing it only if stores have arrived since the `close`.
But Linux refuses `F_SETLEASE` and a read-only remount without asking us while that descriptor is open, so a program that does either just after its `munmap` would fail now and then. And the early event would still come.

The lease can't be mended, since it can be taken before the node hears of the `close`.

**Test.** `closed-for-writing-while-mapped` is expected to fail.
