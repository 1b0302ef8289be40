# No size is shown untold

## The problem

A writer gave up a file's lock while its notice was under way, and its own node read under that lock. So `read` or `fstat` could show a new end, and a later `sendfile` or asynchronous read
stop at the old one ([98](098-no-false-end.md#an-append-that-hasnt-returned)). `untold.py` shows it in two ways, both of which failed before: with a paused follower, and with a writer that is
held off its processor, so that its *own* kernel is the one behind.

## The options

| Option | |
|---|---|
| A follower's file is endless whenever it has no lock, so that it needs no notices | `lseek` would give 2⁶² on a healthy node, each append there would fail once, and a mount that root didn't make could never take it back. It does nothing for the writer's own kernel. Not built |
| Read first, and hold the answer back until its size is told | Nobody could starve, but a cancelled call would already have counted its lookup. Not built |
| **Keep the lock, and make reads wait, until every kernel has the size** | Chosen |

The rule is in `node/locks/untold.rs`, and applies where an inode is loaded for reading, so the library has it too. A file doesn't grow while a read is waiting for it, or a busy appender could starve that read.

- **A follower takes no lock.** The notice carries a size, which is forced on the kernel by `NOTIFY_STORE`. So it is safe to send again, and needs no time limit. That ends the case of a look that is held up beyond two leases.
  The inode in the notice, the looks that were answered from it, and their half second of last resort are gone.
- **That call waits for the last page** if it is being read, and the read waits for the lock. The size is in by then, so a thread that `/proc` shows asleep at a page counts as done (`fuse/raising.rs`).
- **The writer's own kernel** is told only if the file is open for reading there, and only when something is about to read it or take its lock. The main job has no such files.
- [101](101-owners-and-appends-that-others-watch.md) turned this call down because it can land late. `kept_sizes` and `tails` now count a size as possible until it has landed, whatever they measure meanwhile.

## What went wrong on the way

- **Notices used to lower the kernel's size too.** Without that, a `sendfile` beside a node that appends and truncates never got its last page: the size was raised again before each try.
  Meanwhile each notice left a thread asleep at that page, until the pool was empty, we believe, and the node ended. Such a read now keeps the lock while the size is lowered. Beyond 16, those calls get threads of their own, and answer more slowly.
- A refused asynchronous append had got past a busy appender only by luck: the truncation that the kernel sends after a refusal queued for the lock, and so ended the turn. A faster appender ended that luck. It now joins the turn.
- Telling our own kernel before every read back cut a loop of append and read from about 20,000 turns a second to 3,000. A call from the thread that wrote shows that its write has returned, and now spares that.
- A follower that waits for a setter which it can't see ([107](107-an-answer-that-comes-late.md)) enters its own mount, which can need the root directory's lock. Another node may pin that while it waits for the file.
  We found that circle by reading. An operation now drops its pins after a lease of waiting for a lock, and a test in the simulation has the case.

## What it costs

Appends of 100 bytes a second, from Python, in three runs each, alternately, on a very busy machine:

| | Before | After |
|---|---|---|
| Open nowhere else | 13,500, 42,600, 60,000 | 23,800, 70,500, 66,900 |
| Open on another node | 970, 590, 520 | 990, 1,270, 1,380 |
| Under `tail -f` on another node | 890, 640, 640 | 1,050, 1,150, 1,570 |
| Each read back by its writer | 11,200, 26,500, 26,500 | 18,100, 28,600, 26,000 |
| **Under `tail -f` on the same node** | 19,400, 55,800, 29,600 | **16,700, 25,100, 14,900** |

The first row's difference is noise. A paused follower now holds up the file's readers for a lease, as it does its writer.

## An `lseek` that has been answered

We had listed this as a matter of a moment. An independent check then found it five times in two minutes on a loaded machine: `lseek` took 15 to 20 ms and gave the size of an append that hadn't returned,
and `sendfile` on another node then stopped one record short. `stat` shows our answer, but `lseek` reads the kernel's size once its caller runs again. The moment is a whole wait for a processor,
and it begins just as the lock moves on to the next appender. A test in `untold.py` starves such a caller, and failed in the same way.

| Option | |
|---|---|
| Raise sizes in two rounds: all followers first learn that one is coming | Doubles the cost of each append, and the second round still lands at different times |
| Take the inode's lock before each raise, since `lseek` holds it | Would cover a cached `lseek` too. But its holder is often an `lseek` or write that waits for the writer, and it takes a thread and a request each time |
| **Raise a size only once the last `lseek` that we answered has run** | Chosen (`fuse/seekers.rs`). It costs nothing unless one was answered since the last raise |

We see that in `/proc`, as for setters, or by the file's next `lseek`. An answer that a larger size overtakes before it is sent is worked out again; no test holds a node up at that point.
For a caller that `/proc` doesn't show we fall back on the second option, for 250 ms at most (since [made longer](../bugs/W23-silent-node-keeps-pages.md#an-unseen-seeker)). The price is that a follower's starved `lseek` holds up the file's appenders.

Appends of 100 bytes a second, in three runs each, alternately, on a very busy machine. The noise is greater than any difference:

| On another node | Before | After |
|---|---|---|
| The file is only open | 1,110, 1,330, 1,000 | 1,340, 850, 1,010 |
| An `lseek` every millisecond | 950, 660, 880 | 620, 1,130, 1,190 |
| `lseek` in a tight loop | 970, 990, 1,080 | 800, 890, 1,200 |
| The same, from outside the process namespace | 1,080, 1,910, 800 | 540, 950, 1,820 |

## What is left

All by reading; none has a test.

| Case | |
|---|---|
| A call that shows its kernel's own size | Kernels can't be raised at one instant. `FIONREAD` and `AT_STATX_DONT_SYNC` never ask. An `lseek` or `stat` that is served from the cache reads the size a few instructions after it has found it valid. We never hear of that thread, and a whole append could begin if it is preempted just there |
| An `lseek` that has its answer, and isn't waited for | It is asleep at a page, which the kernel drops when the size changes, and whose read may need the writer's lock. Or it is outside our process namespace, and starves for over 250 ms |
| The writer dies, and is fenced before a follower has answered | Its notices are sent before its commits, so that follower must be a whole lease late and yet keep its own. The leader could make the fence wait |
| An answer to `CREATE` on the writer's own node that is taken in after that kernel was told | It lowered the size until the write returned. That kernel is [now](114-the-end-of-the-list.md#sizes-out-of-step) told only afterwards |
