# The end of an open file

## The problem

[16](016-what-the-kernel-keeps-for-ever.md) missed a fourth thing that the kernel never lets run out: a file's size. `read` and `write` ask us. But with a file held open on one node
and 10 bytes appended on another, `copy_file_range` gave 10 bytes of 20 and then "end of file", with no request at all. So did `sendfile`, and a mapping gave `SIGBUS`.
Worse, `pwritev2(RWF_APPEND)` arrives as a plain write at that stale size, and overwrote the other node's synced append. We had first written both down as limits.

## Keeping the size true

| Option | Why not |
|---|---|
| Tell programs to call `fstat` first | Go's `io.Copy` and Rust's `io::copy` choose these calls unasked |
| Look again when a file lock is taken, and every second | Enough for P2, and nearly free. But still a wrong answer for a second, to programs that take turns by other means |
| On losing the lock, give the kernel a huge size, so that every call asks | A short page is filled with zeros, and if the kernel disregards our correction `sendfile` gives them as data. Worse than a short copy. Not built |
| Push the size with `FUSE_NOTIFY_STORE` | It must store a byte, so it can wait for a page, and one that comes after a truncation has the same zeros. Not built |
| A: tell the nodes that have it open, and each looks under the lock (`7c08945`) | Every append costs a commit |
| **B: the same, with the inode in the notice** | A round trip for each append |

The leader knows who may have a file open from the locks that keep it from being deleted, and the machinery was there for `chown`. A writer that is told that nobody cared
needn't ask again until it loses the file's lock, since opening takes that. A new file needs no notice at all, so the main job sends none.

Calls a second, on four mounts of a busy machine, the store on disk, in runs of a second at most. B ran three times, alternately with the old build:

| | Before (`accda3e`) | A, two runs | B (`5e4b8d3`) |
|---|---|---|---|
| Appends of 100 bytes, open nowhere else | 20,100 to 31,300 | 33,700, 34,300 | 30,400 to 35,300 |
| The same, open on another node | 24,700 to 32,000 | **174, 182** | **1,130 to 1,440** |
| Appends of 1 MiB, open on another node | 1,470 to 1,560 | 68, 90 | 350 to 420 |
| Four nodes with `O_APPEND` | 370 to 390 | 239, 257 | 251 to 272 |
| Four nodes fill one file side by side | 316 to 336 | 207, 211 | 173 to 202 |
| Overwrites of a file that another node has changed since it was opened | 20,600 to 23,600 | 6,680, 6,670 | 5,470 to 7,950 |

We chose B, and pay that price: the customer would rather wait than be told something false. It is safe because of order. The leader passes a notice on as it reads it, while its sender still
holds the lock, so it reaches a node after everything older and before everything newer. One that is sent again, or late, goes without the inode, and is handled as in A.
The inode may be uncommitted, but only our own look is answered from it, with no timeout, so no program sees it. If it is lost, the kernel's size is too large, as after any truncation.

## Telling an append from a write

A true size isn't enough, since two kernels can pick the same end at once. The request doesn't have the call's flags, but the caller is asleep in that call, and `/proc` has its arguments.
We ask only when it could matter: the offset isn't the end, and either the file is open for appending or we have been without its lock since it was opened. That is the last row above.
Refusing such writes instead would break every program in which several nodes fill one file side by side, since those too write at what was the end a moment ago.

## Zeros past the end

An independent check went at all this within minutes, and found something older and worse. The kernel fills the rest of a last page with zeros. `sendfile` takes the page, *then* the size, and gives
what lies within it. So a size that is too large, or that rises in between, turns those zeros into data. The old code did that too: 22 calls in 45,000 while another node appended and truncated, and 8 in 30,000 on one node alone.
Our notices made the first case 7 in 1,000.

| Design | Result |
|---|---|
| **Give a last page only once the kernel's size is known to be small enough; drop it before answering an append** | A node that only reads: no zeros in 70,000 calls, some on two crowded cores. One that also appends: about 1 in 1,000, or up to 6 with truncations. One with a dirty mapping: 402 in 30,000, *worse* than before, until a notice waited for its pages to go; then none in 33,000 |
| Also keep the size still for 50 ms after a last page has gone, and have its reads wait for appends that are under way (`7bfa8d9`) | Still 3 in 3,300. Appends fell from 5,000 a second to 30 or fewer, and calls hung for 14 s: a write drops pages *while it holds the inode*, so it waits for the read that waits for it |

We kept the first. Nothing that a FUSE server can do waits for a reader between those two steps, so the rest needs a kernel that splices such files without its cache.

## Wrong guesses

- We first waited for the notice inside the write. The simulation failed 11 seeds of 1,500: its model relies on a change taking effect as its call returns, and so does anybody who cancels a call. The wait is now a step of its own, as for an owner.
- We believed that a writer is always asleep in its own call. With AIO it had gone on to the next, and the same check made 200 writes of 200 land at the end instead of at the start. We now refuse the kernel's offer to send direct I/O in the background.
  That is dear: `fio`'s random 4 KiB reads at a depth of 16 fell from 22,000–34,000 a second to 2,900–3,900, and as far with `io_uring`, which we had expected to escape (three runs each, alternately). Matching the call's buffer against
  the request would win that back, but would still be fooled by equal bytes.
- We let go of a truncation's pages before waiting for its notice, while the kernel still wrote nothing back: 3.6 s a call. And a follower that woke from a pause began 55,000 looks at once; they now share one, and the leader stops sending after two leases.
- We wrote a test of opening a file while it grows. It passed on the old code too, so we dropped it. The race that it aimed at is handled, but has no test.

## What is left

A node that has lost its lease can't be waited for, and nothing makes its kernel ask, so those calls can stop at the old end until it is back. Taking a file lock waits for it to catch up, so P2 holds.
The flags of a call through `io_uring` or AIO can't be read. Such an `RWF_APPEND` is now right after another node's append, but not during one. That needs the kernel to pass the flag on.
`sendfile` can still give zeros, as above. [posix.md](../../docs/internals/coherence.md#the-end-of-a-growing-file) has the smaller cases.
