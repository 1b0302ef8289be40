# F309: a pause ended a mount that had 14 MiB of dirty pages

**Found by** an independent test of the mount.

**How it showed.** A node was paused for 5 s, and nobody else wanted anything. Its warden ended the mount, and the stores were lost.

**Cause.** A paused node answers no write-back, so the warden must go round each dirty page, with several threads. The limit of 16 MiB had been chosen for a node that answers.

**A fix that was undone.** A limit of 4 MiB passed the trial. But `stores-in-a-backlog` stores to 6 MiB while write-backs are held, and then never ended. A backlog must not stop such a program sooner than it did, so the limit is 16 MiB again.

**A wrong guess** was that the sweep had to be cheaper. Only a page's lock keeps a fault from mapping it again, and only a sleeping thread holds that, so each dirty page costs a thread.

**A second fix that was undone** (`514c7d59`) moved the sweep's deadline on at each message from a leader. But a message that has been delayed says nothing of how long its sender still waits. And the leader writes ever more seldom, so the sweep had two leases, however busy the machine.

**Fix.** While its sweep advances, the warden asks the leader for a *respite*, by its own clock. The leader confirms with the disk that it still leads, and then waits for half a lease, whatever becomes of the connection. A successor waits a whole lease anyway.
A sweep that has run out of threads asks no more, so it ends the mount as before. A stuck range is cut into 128 parts in place of 8, which takes fewer threads for pages that lie far apart.

**What is left.** A node that is paused, and whose warden reaches no leader either, has the old deadline. The leader will go ahead without it, so the choice there is between the unsynced stores and stale pages.
So it is under a leader of 0.2.0, which grants no respite. An independent test lost a mount with 2,000 dirty pages that way. Only upgrading the servers ends that.

**Tests.** `pause-ends-a-mount-with-dirty-pages`. `a_mount_ends_if_its_pages_cannot_go_though_its_node_runs` had 6,000 pages and a warden in touch, whose pages now can go. It has 20,000, cuts the warden off too, and asserts the same.
`a_mount_ends_if_its_pages_are_too_many_to_go_in_any_time` does so with the warden in touch, and `a_writer_waits_for_a_long_sweep_and_the_stores_beneath_it_fail` has the former case.

**Cost.** Two messages in protocol 17. Whoever needs that node's locks waits for the longer sweep. The warden may have 12,544 threads meanwhile, in place of 4,096.
