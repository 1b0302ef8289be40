# F616: promoting a copy blamed the server, and `disks` listed nothing with a store down

**How it showed.** It was found by an independent test of restores, and an independent test of adding and removing disks. The claim asked for a server without `--copy`, though one was running. With one store paused, `shoal disks` printed only an error.

**Cause.** It was the store that still had `--copy`, which the manual didn't say to take away. `disks` opened every listed disk to find the leader.

**Fix.** A store tells its clients of its flag, and the claim names that store. `disks` needs only the first disk.

**Test.** The trials `promoting-a-copy-blames-the-server` and `disks-without-a-store-lists-none`.

**Cost.** With a store paused, `disks` first waits for the status to fail.
