# W250: a server said that it was ready, and then refused its disks

**How it showed.** An independent tester of the operator's tools found it. `shoal server --background` printed a pid and exited with 0 for a mistyped store, a disk with no volume, or the wrong keys. The server had died a moment later. systemd and `shoal restart` heard the same. An operator who then stopped the old server had none.

**Cause.** It said so once it had bound its port, before it had opened a disk.

**Fix.** It is ready once it has opened the disks and found them no older than it knows them. It is ready too while it waits: with `--wait` for a store that is unreachable or silent, and in any case for an added disk or a former address. Silence counts as waiting after three seconds.

**Test.** The trial `server-that-can-never-serve`, which fails without the fix.

**Cost.** Starting a server takes up to three seconds longer while a store is silent.
