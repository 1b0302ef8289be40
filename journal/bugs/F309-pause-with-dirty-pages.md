# F309: a pause ended a mount that had 14 MiB of dirty pages

**Found by** an independent test of the mount.

**How it showed.** A node was paused for 5 s, and nobody else wanted anything. Its warden ended the mount, and the stores were lost.

**Cause.** A paused node answers no write-back, so the warden must go round each dirty page, with several threads. The limit of 16 MiB had been chosen for a node that answers.

**A fix that was undone.** A limit of 4 MiB passed the trial. But `stores-in-a-backlog` stores to 6 MiB while write-backs are held, and then never ended. A backlog must not stop such a program sooner than it did, so the limit is 16 MiB again, and this bug is open.

**Left to try.** A sweep that needs no threads for each page.

**Test.** The trial `pause-ends-a-mount-with-dirty-pages` is expected to fail.
