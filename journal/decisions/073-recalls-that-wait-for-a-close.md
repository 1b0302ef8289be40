# A recall that waits for a close is parked

## The problem, and how we knew

A node held 8,000 files open, and another unlinked them. The first node's rate of creating other files fell from 15,892 a second to 1,051.

The node that unlinks a file asks for its `Open` key, and the recall of that key is answered at the last close. So the opener had 8,000 recalls pending, in a list
that it went through for every use of a lock, and again at the end of every operation that had waited. The unlinker had 8,000 requests in the lists that it
searches before it asks for space or answers a recall. With more than 256 unanswered it also stopped having the server read for it.

## The options

The first two were weighed on paper.

1. **Refuse the recall, and have the unlinker ask again later.** Nothing stays pending, but space comes back late, and 8,000 files are polled for as long as they are open.
2. **Keep the recalls of `Open` keys in a map of their own.** It mends this trial. Other recalls would still be searched one by one, and a lister gets one from every writer.
3. **Index all recalls by their keys, and look at one only when something happens there.** One that waits for a close is *parked*: a commit or a timer doesn't look at it either.

We chose the third (`node/locks/pending.rs`). The trial then gave 12,867 creates a second before the unlinking and 13,174 after. That was a build for testing, with assertions on, on a loaded machine, so only the ratio compares.
The unlinker keeps its requests for closes apart, and lists only the operations that pin something.

Each open file also keeps a lock, which every heartbeat examined for idleness. A heartbeat now examines twice `max_locks`, plus as many as the node has gained, and goes on from there the next time.

## What it costs

- Before, any event retried every recall, which would have hidden a missing wake-up. So each heartbeat still looks at all that aren't parked.
- On a node with very many open files, an idle lock is given up later.
- A parked recall no longer makes its node doubt that it can reach the disks. That check is for a node that can't commit, and closing a file needs no commit.

`sim/locks.rs` counts the recalls and locks that are examined, and fails if recalls aren't parked.
