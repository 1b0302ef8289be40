# Connections for searches

## The problem

On separate machines, with writers unpaced, a search took 123 ms at the median: five times what its twelve round trips need. The leader's session threads were 70% busy.
We listed each place in which a search could wait behind other work.

| Where | Behind | Now |
|---|---|---|
| The node's session, and its thread at the leader | The locks and commits of dozens of nodes | A second connection, served on a thread that does only searches |
| The leader's first thread, for its heartbeat | The journal | The node, or the search thread, asks the disk who leads |
| The leader's connections to the stores | Reads for locks | Each search thread has its own |
| The node's connections to the stores | Reads of file data, and the endless scan | The first hits of a search have their own, opened at the node's first search |
| A search thread | A scan's request for thousands of leaves | It gives way after every 128, as before |
| The leader's published state, a shared lock | A batch of the journal being applied | The same, but a search no longer copies every waiting chunk while it holds that |
| A store's threads | Other clients' requests | Unchanged |

## The options

| Option | Verdict |
|---|---|
| The session's thread hands each call to a search thread | The first version. It keeps the work off the session, but the request and the answer each still wait for that thread |
| A port for searches | One more to open in every firewall |
| **A second connection to the same port, which moves to a search thread after its hello** | Chosen |

Moving the task is not enough. The runtime that accepted a socket goes on watching it, so the search thread would hear of a message only when the session's thread had a moment. The socket itself
is now handed over (`env/socket.rs`), and a test serves one while the thread that accepted it is stuck.

**The connection carries no state, and nothing depends on it.** While it is missing, or after a call has gone unanswered for half a lease, the call is made on the session. So it needs no heartbeat, no resending and no part in
recovery. A node dials it at its first search, or at a random moment within a lease, so that after a failover the sessions come first.

One thing that the session did by the way had to be kept. A node lays its unsynced tags over the answer, and a fenced node's never happened. So each call checks that the node is still a member.
With that check planted out, `it_answers_only_searches_and_only_while_the_node_is_a_member` fails.

We could not add a delay to the network on one machine, since its kernel lacks `netem`, and its session threads are seldom busy. So this has no measurement of its own.

## Without real-time priority

Where that is refused, the threads which would have had it now ask for the shortest time slice, 100 µs. Since Linux 6.12 that lets a thread run as soon as it wakes. It needs no privilege, and gives no larger share.

The main job by library, 60 nodes at 40,000 files a second for 12 s, with no real-time priority. The machine had five to eight times as many runnable threads as cores. Run alternately:

| | Search p99 | Sync p99 |
|---|---|---|
| Usual slices | 36, 38 ms | 61, 65 ms |
| Short slices | 34, 22 ms | 42, 37 ms |

That is a small gain, from two runs each on a noisy machine. We kept it because it is a few lines.

## What it costs

The leader has two connections for each node, and each store one more for each node that has searched. A server has four to eight more threads.
