# F309: a pause ended a mount that had 14 MiB of dirty pages (open)

**Found by** an independent test of the mount.

**How it showed.** A node was paused for 5 s, and nobody else wanted anything. Its warden ended the mount, and the stores were lost.

**Cause.** A paused node answers no write-back, so the warden must go round each dirty page, with several threads. The limit of 16 MiB had been chosen for a node that answers.

**A fix that was undone.** A limit of 4 MiB passed the trial. But `stores-in-a-backlog` stores to 6 MiB while write-backs are held, and then never ended. A backlog must not stop such a program sooner than it did, so the limit is 16 MiB again.

**A wrong guess** was that the sweep had to be cheaper. Only a page's lock keeps a fault from mapping it again, and only a sleeping thread holds that, so each dirty page costs a thread.

**A second fix, also undone** (`514c7d59`). The sweep's deadline matters only if the leader may give up on the warden, which takes half a lease of an unacknowledged message. So each probe or question from a leader now moves the deadline to a quarter of a lease later, and a second at most.
A machine that is cut off hears none, and has the old deadline. The leader asks ever more seldom, so a sweep that can't end is still given up about two leases later.
A stuck range is also cut into 64 parts in place of 8, which takes fewer threads for pages that lie far apart.

That passed the trial. But in `a_mount_ends_if_its_pages_cannot_go_though_its_node_runs` the mount then ended later, during the `fsync` and not before it. That test needs replacing by one as strict, which somebody else has checked.

**Test.** `pause-ends-a-mount-with-dirty-pages` is expected to fail.

**That fix's cost.** Whoever needs that node's locks waits for the longer sweep. The warden may have 12,288 threads meanwhile, in place of 4,096.
