# A silent node forfeits locks, and stays

## The problem

A node was closed as soon as its lease was over and anybody needed any lock of its. A busy node always has a second's changes, and holds thousands of locks that it isn't using.
So five seconds without a network cost it its mount, for a file that it had only read.

## The options

| | Flaw |
|---|---|
| A longer lease | Everybody waits that long for a dead node |
| Close it, and let it replay its changes as a new incarnation, if each key still has its former value | Another node may have *read* the old value, and the change would then appear after it. Data pointers, stamps and orphan items all belong to the old incarnation |
| Drop all its locks, and note what is granted afterwards | Grants are as wide as was wished, so a neighbour's `stat` would count. Paths are followed with no lock wherever nobody holds one |
| Journal each range that is taken | A write for each grant. It buys little, since a new leader must close a node that hasn't declared its locks |
| **Leave its locks in the table, and answer recalls in its place** | A change of leader or lock server meanwhile closes it, as before |

Only the last was built. The hello needs no acknowledgement: a node is welcomed once it declares nothing that was taken, and every change lies under a lock.
What it only read needs no check, since the other node's change came later. Two moves of directories can't make a circle, as the second climbs through the inode that the first changed.

## What we got wrong

- **A forfeit was at first no fence** in the counts and the log. Every test that demands "nobody was fenced" would then have missed a false one. It now counts as one.
- **The leader judged by its own table whether a node had anything to lose.** With the locks spread that table is empty. Running each scenario both ways showed it.
- **Ordinary seeds hardly get there:** a node came back in 4 of 200. In the seeds from 900,000,000 one does in 680 of 1,500.
- **An independent check paused two of three mounts,** and leaders stepped aside for minutes. A warden that had yet to answer made its node count as in touch for one round, which started the turns over.
  That took 11 to 51 s before this work, and 135 s or more with it. Now only nodes that speak do so.

## The model

Changes in limbo are taken out of the model's tree, and a second tree keeps them. If the node is restored, every answer in between must have fitted both.

| Planted bug | Scenarios that fail, of 7 |
|---|---|
| What was only read isn't reported as taken | 5 |
| Open files are taken too | 1 |
| The old connection goes on working, and its commits are taken | 4 |
| The journal doesn't note the forfeit | 5 |
| Lock servers' answers are ignored | 6 |
| A commit whose reply was lost counts as uncommitted | 1 |
| The journal takes its commits, though its connection is cut | None of those. `a_commit_that_has_stayed_inside_the_leader…` was added: the commit waits for a store that has restarted, and then its task alone is starved |

## What it costs, and what is left

- A machine that has died keeps its space and its open files for `absence_timeout`, and appends to those files are announced for as long.
- Any `stat` of a directory reads its times. So a path through a directory that the node alone was filling ends it. In a busy directory a create elsewhere can too, if the server must ask the node for its stamp.
- If most nodes are silent the leader steps aside, and they lose their work once a lock is needed, [unless they are only paused](a-silent-node-across-a-failover.md).
- Two overloaded clusters once lost a paused node's mount. That wasn't traced. A fence would explain it, but so would a warden whose sweep ran out of time, which is unchanged.
