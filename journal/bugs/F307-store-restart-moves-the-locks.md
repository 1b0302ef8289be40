# F307: a store's restart ended a paused node

**How it showed.** An independent test of the core found it. It took standbys that granted the locks.

**Cause.** A lock server reports only when it has heard every disk. The leader took its silence for a failure, and moved the locks, which closes any node that doesn't declare its own.

**Fix.** The leader asks the disks too, and starts the lock server's time again whenever one is late.

**Tests.** `store-restart-ends-a-paused-node`.

**Cost.** A lock server that fails during a store's outage is replaced only after it.
