# No false end

## The problem

[68](068-a-size-that-is-out-of-date.md) left three ways for `sendfile`, `splice`, `copy_file_range` and asynchronous reads to stop at an old end. The rule that they break is:

**By the time that an append returns, every kernel with the file open for reading has a size at least as large, which nothing on its way can lower.** A size that is too large only makes those calls ask.

Two of the three were exceptions that we had made to that rule, each to avoid some other harm. Now there are none, and the other harm is refused. Each has a test in `ends.py`.

## A node with no lease

| Files that the warden spared | Why | Now |
|---|---|---|
| Those open for appending too | An append would leave its position at 2⁶² | That append fails with `EINTR`, after the kernel has been set right |
| All, on a mount that root didn't make | It can't make the kernel look again, and a last page's zeros would become data | The last page fails until the file is closed |

We chose `EINTR` over `EAGAIN` because Python, Go and Rust's `write_all` try again by themselves. C's `stdio` doesn't. Ending the mount would have been simpler for the second row, but an outage is to cost no mount.
Such a mount could reach any file by looking up a name that only its own threads are given. That would lift the refusal. It wasn't built, since the lookup waits for the root directory's lock.

## A look that doesn't stay

A notice was answered once the kernel had looked, or had disregarded 64 looks. It disregards them all during `fallocate`, `copy_file_range` and a truncation. Then we now raise the size by `NOTIFY_STORE`, which it never disregards.

The answer to any `SETATTR` is worse. The kernel takes it in whenever its caller next runs, over whatever it has heard since. With `fchmod` in a loop on a starved thread, a read missed an append that had returned within two seconds.

| To know that the answer is in | |
|---|---|
| Take the inode's lock, by a call of our own | Exact. But that lock may be held by a write that waits for the very node that waits for us, and only root can. Not built |
| Answer with a size of 2⁶² | Every `chmod` would then cost an append an error. Not built |
| **Watch the caller in `/proc`** | The answer wakes it, and it doesn't sleep before it is done. So it is done once it isn't runnable, or has run for a millisecond |

An answer that hasn't been sent when a look begins is read again. The same wait now comes before a look at a new mode, which had the same gap; that has no test of its own.

### No limit on that wait

At first this wait was part of the look, and so shared its limit of two leases. A test holds the caller of `fchmod` off its processor with a real-time thread: the append returned, and a read on the other node found nothing new.
The limit is there because a look can wait for other nodes. This wait is only for the scheduler, so it can be part of no circle. It now comes first, and has no limit. One wait is enough, since any later answer is read
after the notice came. The price is that a starved thread holds up other nodes' appends and `chown` of that file, and can hold up an `open` on its own node. With no `SETATTR` to wait for, it costs one look in a table.

Three cases were left, all found by reading. [107](107-an-answer-that-comes-late.md) takes up the first two.

| Case | Why it isn't refused |
|---|---|
| A caller that we can't see gets a quarter of a second | Taking the inode's lock would be exact, but a write, a seek and a permission check each start a look while they hold that lock. Refusing such callers' `SETATTR` would break `cp -p` and `tar` for them |
| The node dies or loses its lease while the caller starves | The answer then undoes the warden's 2⁶². Ending the mount doesn't help, since an answer that has been sent is taken in all the same |
| The look itself takes over two leases | Without that limit, a truncation whose notice was sent again could wait for itself ([67](067-one-rule-for-mapped-pages.md#what-it-costs)) |

## An append that hasn't returned

A read that overlaps an append may be ordered before it, so stopping at the old end is right by itself. It is wrong only if some call has shown the new end, and returned, before the read began. Then no order explains both.
That can happen, since the writer gives up its lock while its notice is under way, and its own node reads under that lock. It was mended later, in [106](106-no-size-is-shown-untold.md), by this design:

1. Nothing shows a size that is untold. The lock stays until the notice is answered, and the writer's own node holds its answers back. Its own kernel is told like any other.
2. So a follower must answer without the lock. A look can't: it waits for a last page that is being read, which waits for the lock. Answering early gave zeros ([67](067-one-rule-for-mapped-pages.md#a-wrong-guess)).
   `NOTIFY_STORE` can, since it clears no page. The notice would carry only a size, which is safe to send again.

It would make every reader of a growing file wait for the slowest follower, as the writer does now.

We looked for something smaller, and built neither. Keeping the lock without the second step makes a follower's look wait for a last page that waits for that lock.
Telling the followers *before* the append fails too: any short read or `fstat` there lowers the size again, unless the writer keeps the lock, which is the first case.
