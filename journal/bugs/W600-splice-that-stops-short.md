# W600, H602 and H210: one failed read of a page

**The problem.** The check of the promises saw a `splice` stop at a page's end, before the file's, after its node had been paused (W600). It also saw `EAGAIN`
from `splice` and `sendfile`, both beside truncations and where nothing truncates (H602). The records weren't kept.

## The trace

A build logged every read of pages that it failed. 48 programs spliced the ends of 24 logs that another node appended to, and their node was paused 16 times for over a lease.
There were four short counts. Each ended exactly at a page whose read `read_uncleared` had failed. The next call gave the rest in three cases, and `EAGAIN` in one. None gave 0.

So W600 is [H210](H210-fault-beside-an-overdue-look.md)'s error, hidden by the kernel: `filemap_splice_read` gives the count of what it has moved, if there is any, and drops the error.
**That is a short count, as a signal or a full pipe gives, and no false end.** And H210 needs no truncation, since a file's size also falls from 2⁶² after every lapse of the lease. It takes two pauses in a row.

The first guess was that a short read beyond the end had lowered the size to a page's boundary (`fuse_short_read`). It hadn't: the kernel's size was 2⁶² or the true one each time.

An earlier build's "mapping that missed an append" fits too, by reading. That check copies from the mapping with `pwrite`, which stops short at a failed fault. Such a mapping now goes to a twin, which no look clears.

## Why that read must fail

Our look has lowered the size, and sleeps in `truncate_pagecache` at the last page, which the read has locked. The node then loses its lock, and others append.

| Option | Outcome |
|---|---|
| Give the whole page | The look zeroes the appended bytes, in the pipe too |
| Give it up to the look's size | Zeros, if the warden has raised the size since, and otherwise a false end |
| Have the kernel ask again | A reply can carry neither `AOP_TRUNCATED_PAGE` nor `ERESTARTSYS` |
| Lower the size to a page's end by a look, and from there by a short read, which clears nothing | The look makes the kernel disregard the size in every read that began before it |
| Keep the lock until the paused node is back | Every appender waits for up to `absence_timeout`, and then the read fails all the same |
| **Fail it** | The look gets the page, and the same call then works |

The first is what L40 showed, and the next four are by reading Linux's source. A kernel on which `splice` passes the cache by has none of this.

## What changed

- **The error is `EINTR`.** A server takes `EAGAIN` from `sendfile` for a full socket, and with edge-triggered `epoll` waits for an event that never comes. Python raises it, but makes the call again after `EINTR`.
  A thread of the kernel still gets `EAGAIN`, which the NFS server turns into "try again later". That branch has no test.
  The trial `short-sendfile-is-no-end` forces the short count, and demands the whole file of a plain loop. It failed 3 times of 4 before, and passed 4 of 4 after.
- **A truncation waits for the node's own looks,** for half a second at most. That was the case with no fault: a truncation makes the last page's read wait for its answer, so the look behind that page had to give up its lock.
  In the trial `sendfile-beside-two-truncations` 16 calls of 20 failed before, and none after. It showed nothing with `truncate` by path, whose lookup already waits so.
- **Pages wholly beyond the look's size are given.** The look only drops those. The trace had such reads failing for nothing.

The check of the promises now makes these calls without Python's retry, and makes one more after a count that ends a page. A short count is still a violation.
It is named as this bug only if that next call gave a byte and a fault was near.

**What is left** is H210: the `EINTR` or the short count, and `SIGBUS` for a private mapping on a mount without twins.
