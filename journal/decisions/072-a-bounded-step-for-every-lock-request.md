# No lock request costs the leader more than a bounded step

## The problem, and how we knew

63 nodes made random names in one directory, and one more listed it. The listing took 9 s, a node that worked elsewhere waited 4,174 ms for a sync, and the leader was deposed.

Random names get a lock each, so the directory had tens of thousands. The listing waited for all of them, and *each* release made the table go through all that
were left. The same mutex covered the leases, and the task that watches them ran on the thread that shows the disk that we lead. So a slow table looked like a dead leader.

Reading the rest for the same flaw found these:

| Where | It grew with |
|---|---|
| Any request, and any release | The queue of its inode, and in places the square of it |
| A release of a wide range; a shared grant of one | Everybody's locks in that range |
| A grant or release of a shared range | Its holders, whose list was copied |
| A hello after a failover | The locks that it declares |
| A departure; the end of recovery; each heartbeat while a node is silent; `status` | All waiters |
| Each heartbeat | All busy directories, and all waiters for file locks |
| The census, 16 times a second | All directories in which a name was locked in the last 30 s. Taking one also went through the directory's locks, and a filter of up to 128 MiB |
| A call for a file lock | The file's owners times its waiters. The search for a deadlock went through every waiter of every file |
| An answer to a notice | All notices under way, times the members |

## The options

The first three were weighed on paper, and not built.

1. **Keep the table, and give each waiter a cursor.** Each step is bounded, but each of 240 nodes still walks everybody's locks when it answers the listing's recall.
2. **Keep the table, and add an index by holder.** That mends releases. But the table cut a range at every other holder's ends, so a shared grant over 100,000 shared names must still change 100,000 entries at once.
3. **Recall everything in a crowded range before granting it.** Simple, but a listing would then empty every node's kernel cache of that directory.
4. **Keep each hold whole, in an interval tree and by holder.** Giving or taking back costs only what that holder has there. A wide request asks each holder, not each lock.
5. **The same, with a B-tree for the holds that overlap no other.**

Microseconds of processor for one request and one release, with 240 holders, calling the table directly. The machine was heavily loaded, and single runs differ by up to a half.
The first and last columns are medians of three runs, run alternately. The middle one gives both of two earlier runs.

| Held | Before | 4 (`79de45d`) | 5 (`9864c11`) |
|---|---|---|---|
| 20,000 names | 3.3 | 4.5, 3.3 | 3.5 |
| 400,000 names | 6.2 | 10.4, 9.1 | 7.4 |
| 20,000 files | 2.3 | 3.2, 2.5 | 2.3 |
| 400,000 files | 4.1 | 8.2, 8.9 | 5.8 |
| Directories that all 240 share, 20,000 holds | 3.9 | 1.4, 1.3 | 1.4 |
| The same, 400,000 | 4.2 | 1.7, 1.6 | 1.9 |
| 20,000 names, and a listing waits | 2,750 | 5.4, 3.8 | 3.6 |

**The wrong guess** was that a binary tree would miss the processor's cache about as often as a B-tree with 48-byte keys. With 400,000 holds it took twice the time. We chose 5.
The interval tree is our own (`format/intervals.rs`), since the queue needs a search that passes over later requests as well as other keys.

## What else it took

- **A waiter waits for one thing:** the request just ahead of it, or the holders that it has recalled. A release is checked against that one holder alone.
- **What follows from a call is cut into chores.** A call does its own, up to 16,384 entries visited, and a background task does the rest. Putting one off is always safe:
  the table then believes that more is held than is, which it was already allowed to.
- **A hello is entered in steps,** beside the node's earlier connection, which keeps its locks until the last step.
- **The locks have their own mutex.** Renewing a lease doesn't take it, and the tasks that do have left the pulse's thread.
- **File locks** follow the same plan, with one queue of chores, because an unlocking must take effect before a later word that its node has caught up.

The same listing now gives 167,429 names in 6 s. The other node's longest sync is 111 ms, and the leader stays.

The tests count entries visited (`table/bounds.rs`, `file_locks/tests.rs`). The simulation hardly ever fills a step, so its tests were also run once with steps of 2 and batches of 1, and found nothing wrong.

## What it costs

- An exclusive lock is in two indexes. That is level with before in a table of 20,000, and 1 to 2 µs dearer in one of 400,000. A shared directory is 2.4 µs cheaper.
- In the main job none of that shows. With 32 library nodes, 20,000 files a second, random names and 30% of files in shared directories, the leader's threads for messages took
  68, 75 and 67 µs in all for each grant before, and 75, 68 and 70 after (builds for testing, run alternately). It hasn't been measured at 240 nodes.
- The search for a deadlock among `fcntl` locks is limited. It finds a circle of a hundred, and may miss a longer one.
- A step may still grow with the number of nodes, and a grant replaces at once all that *its own* node held in that range. A hello is decoded in one piece.
- A node's heartbeat shares its connection and thread with lock messages, so it can wait for some bounded steps.
