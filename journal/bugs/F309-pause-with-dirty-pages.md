# F309: a pause ended a mount that had 14 MiB of dirty pages

**Found by** an independent test of the mount.

**How it showed.** A node was paused for 5 s, and nobody else wanted anything. Its warden ended the mount, and the stores were lost.

**Cause.** A paused node answers no write-back, so the warden must go round each dirty page, with several threads. The limit of 16 MiB had been chosen for a node that answers.

**Fix.** The limit is 4 MiB (`fuse/attach.rs`). It doesn't follow the lease, so with a much shorter one, or on a starved machine, the warden can still run out of time.

**Test.** The trial `pause-ends-a-mount-with-dirty-pages`.

**Cost.** Stores wait for write-backs sooner. That wasn't measured.
