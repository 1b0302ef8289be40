# Operations that run again

## The problem

A rename needs up to six locks, and learns which only by reading under the first ones. It must take
them in one order, reserve its space before any, hold none while it is paced, and be wholly in one
commit. Written by hand for each of twenty operations, that is where a cluster file system's deadlocks
live. And the mount must answer most requests without waking a second thread: the customer measured
34,000 files a second a core when it does, and 3,100 when it doesn't.

## The options

1. **Asynchronous operations that hold guards.** The usual way. Each operation sorts its locks, takes
   them, checks that what it read earlier still holds, and excludes commits while it changes items.
   Every operation repeats that, and pays for the guards even when nothing is contended.
2. **Plain functions that can stop.** An operation runs under the node's mutex and never waits. If it
   lacks a lock, an item or space, it stops; one driver fetches that and runs it again.

## The choice

The second (`node/src/txn/`). Atomicity comes from the mutex, so a commit can freeze the open set
between any two operations. The order of locks is kept in one place: while an operation waits for a
lock, only its locks on lower inodes stay pinned. `rename` reads like its manual page, and needs no
rename lock, since it holds all the ancestors that it checked.

## What we got wrong first

We meant to order locks by key. With ranges that deadlocks: an operation pins one name and waits for a
second, which is queued behind a listing of the whole directory, which waits for the pin. So the order is
by *inode*, and an operation that keeps losing one lock of an inode while it waits for another asks for
them all in one request.

We also pinned only what the latest run had reached. A run that stops at a high inode hasn't yet reached
the low one that the run before waited for, so it let that go, and two nodes traded the pair for ever:
168,765 grants for 74 commits. Pins now carry over from run to run.

## What it costs

One mutex for the node, so one node's operations don't run in parallel; the cluster's do. An operation
with five misses runs six times, which is microseconds beside the round trips. An operation must not
change the node's state before it is sure to succeed, which `Txn::afterwards` is for.
