# F206: quotas were wrong while a store was down

**How we knew.** An independent check of a record of requests found it. Three nodes each filled a quota, six seconds apart. And a tree that had been emptied refused a new file.

**The cause.** The news counts only commits, and was trusted however long those took. A refusal waited half a second for other nodes' commits, and then went ahead.

**The fix.** A node's heartbeat says when it has changes under a quota that are overdue. The news then says that the figures are in doubt, and whoever would add under a quota has all nodes commit first. That round waits for any node that is behind under the same quota.
My first fix had one flag for all quotas. An independent test showed that one node which was cut off from a store then stopped the writers of every quota (`one-nodes-cut-from-a-store-stops-all-quotas`).

**Tests.** The trials `quota-is-passed-during-a-store-outage` and `quota-refuses-during-a-store-outage`.

**The cost.** While one node's commits are overdue, writers under the same quotas wait for a round of commits each second.
