# What a thousand nodes wait for

On separate machines, with a leader of 8 cores, 240 library nodes made 935,000 files a second, but 1,000 made only 760,000 to 860,000 of the million that was offered.
A retag waited 214 ms for its one request, a sync 158 ms and a search 130 ms at the median. Yet the leader's four session threads were only 73% busy, so we looked for
something serial in the leader.

**No single lock is the cause. The session threads are full, and part of their time goes in waiting for the locks' mutex, which is the next ceiling.** We took off a little, and
added a setting. Nothing here shows that a million a second is reached.

## How we measured

A temporary build timed every hold of each suspect and every wait for it, each stage of a walk, and how late a 10 ms timer fired on each thread, which is the length of its queue.
All runs were on one machine, which was very busy with other work. It can't make a million files a second, so we gave the leader as many requests with fewer files:

    taskset -c 16-31 shoal bench ingest --dir D --nodes 1000 --via library --secs 20 --change-percent 20

With 16 cores a server has four session threads, as it has with 8. This gave nearly the picture from the separate machines: 21,500 requests to the table and 1,400 commits a second,
a change 146 ms, sync p50 165 ms, and the session threads 84% busy.

| Suspect, in that run | Measured | Verdict |
|---|---|---|
| The session threads' queues | A timer fired 16 ms late on three of them and 7 ms on the fourth, against 1.2 ms on the journal's thread | **The cause.** A walk goes to the back of the queue at every lock and page that it waits for |
| The locks' mutex | Held 62% of the time, 84,000 times a second. Waiting for it took 0.8 of a thread | **Part of the cause, and the next ceiling** |
| Of that: requests, releases, a walk's questions | 35% (16 µs each), 20% (29 µs a message), 5% (1 µs each) | |
| Of that: ticks, stamps and name filters | 2% | No |
| `published` | Written 3% of the time, once for 16 ms. Readers waited 0.15 of a thread | Small. Its longest holds are about as long as the mutex's longest |
| The journal's queue | Held 4% of the time | No |
| News for heartbeats and commits | 5,300 a second, 0.04 of a thread | No |
| Making grants, with the run index | 0.12 of a thread, under no mutex | No |
| A journal batch | 3.5 ms on average, but up to 286 ms. A commit spent 76 ms in the leader | Probably this machine's one disk: it stayed at 46 to 97 ms when the queues were short |

We didn't time the roster's mutex or the merge scheduler. Neither showed in a profile of the session threads.

A thread that sleeps on a mutex counts as idle, though all its connections wait. And 2,000 writers that each wait for a change are a closed loop: once the leader serves
fewer changes than are offered, a change takes up to 2,000 divided by that rate. So the 214 ms says only that the leader served under 10,000 a second, not that a step is slow.

## Why 1,000 nodes cost more than 240

Both paced at 300,000 files a second, with the usual one change in a hundred, and eight session threads:

| | 240 nodes | 1,000 nodes |
|---|---|---|
| Requests for 1,000 files | 24 | 43 |
| A request holds the mutex for | 20 µs | 24 µs |
| The mutex is held | 23% | 48% |
| Commits a second | 510 | 1,370 |
| A change takes | 15 ms | 134 ms |

Each node meets each shared directory less often, so more of its files there need a request (0.61 waits for each, against 0.27). And the table grew with the nodes: each has a joint
hold on each busy directory, and all but one for a directory went into the interval tree, which every other request then searched.

The 134 ms, with the mutex free half the time, points to a third thing. A paced writer makes its change after every hundredth file, and all writers keep the same pace. So all 2,000
changes are due in the same few milliseconds, and so are all new directories. We left the benchmark as it is, but its paced latencies are those of a burst.

## What we tried

The first command again, run alternately. Each figure is one run. The nodes had nearly filled the 16 cores, so the rates understate any gain, and the time for a request is the better guide.

| | A request holds the mutex, µs | Threads waiting for it | Changes a second |
|---|---|---|---|
| Before | 16.2, 15.5, 16.3 | 0.81, 0.74, 0.57 | 10,800, 11,300, 9,800 |
| Holds on the same keys share one entry | 12.6, 12.1 | 0.73, 0.70 | 11,900, 12,800 |
| And a waiter keeps trying (**kept**) | 13.4, 12.1 | 0.51, 0.56 | 12,100, 12,800 |
| And six session threads | 14.0 | 0.91 | 12,200 |

- **Holds on the same keys share one entry** of the B-tree. A request is a fifth cheaper, and the cost of a search for other keys no longer depends on how many nodes share a directory.
- **A waiter keeps trying.** It used to spin until the mutex looked free, and then take the slow way, towards sleep, if another waiter got there first. Now it tries for the whole spin, which is twice as long.
  Waiting fell by a quarter. The rate didn't change measurably.
- **Six session threads** emptied the queues (the timer was 2 ms late), but the rate stayed, and syncs and searches got slower, as they would if the nodes now lacked cores. One machine can't settle this. So the default stays,
  and `session_threads` is a setting.
- **A wrong guess:** that commits were slow because the runtime looks only now and then at tasks that another thread has woken. Having it look at every second task changed little (64 ms against 71). Not kept.
  The three runs with it, which are not in the table, made 12,500, 13,500 and 12,100 changes a second for the last three rows.

## What is left

- **The mutex is still held 59% of the time at 25,000 requests a second,** so no number of threads gets beyond about 42,000 on this machine. Most of a hold is searching B-trees and interval trees.
  The way past it is a table for each part of the inode numbers. All of a request's needs are in one inode, which helps, but a holder's grants have one series of serials, and a release can span parts.
  That touches what the promises rest on, and so was not for a hurried change.
- **Searches are not explained.** They have their own threads and never take the locks' mutex. Here, with the session threads full, their median was 13 to 17 ms in the runs with the longest queues, and rose only when
  the cores were short. On the separate machines it was 130 ms. So something else queues there, perhaps below our process: the leader sends and receives about 70,000 packets a second at this load, and on those machines each
  goes through a tunnel in user space, which competes with our real-time threads for the 8 cores. Pinging the leader and a standby during a run would tell. If that is it, more session threads will make things worse.
