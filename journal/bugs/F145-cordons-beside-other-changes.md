# F145: mounts vanished, and `stat` gave `EINTR`, when a rename met other changes in its parent

**Found by** an independent test of [the cordons](../decisions/cordons-round-moved-directories.md).

**How it showed.** While a node renamed one directory, another node's rename of its neighbour lost a container's mount, one time in six. Beside that or any writer, a lookup near a mount of the node's own namespace got `EINTR` after a second.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A node that is itself renaming answers a notice before its kernel has followed, or the two would wait for each other. The cordon then ended | The task that follows keeps the cordon up (`Cordons::keep`) |
| For a mount in its own namespace the node closed a gate as well. A writer waited there with the lock that the node needed, until gate and cordon ran out | No gate is closed where a cordon stands |
| The first of two cordons took the list of callers who had just passed. The second found none, and didn't wait for them | They stay listed until they have run |

**A wrong guess.** After the first two, one rename in some hundreds still failed. We took that for a caller who had been let through the cordon. A log showed that none had.

**Tests.** `mount-vanishes-beside-two-renames`, `own-mount-vanishes-beside-two-renames` and `lookup-is-interrupted-beside-a-mount-and-a-writer`. They failed within seconds, and passed 12, 12 and 5 times running. They don't force their races, so they run in the soak.

**Cost.** Paths through the parent can wait a little after such a rename has returned.
