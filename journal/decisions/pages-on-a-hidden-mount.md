# Mapped pages live on a hidden mount

## The problem, and how we knew

Seventeen open bugs (L9, L13, L40, L126, L146, L193, L197, L199, L325, L521, W141, H27, H123, H171, H192, H195, H196) had one
cause. On one FUSE mount the kernel drops and clears a file's pages by itself: at every `mmap`, `write`, `fallocate`, copy and change
of size. It does so after our answer, whenever the caller next runs. Each fix had watched callers through `/proc` a little more
closely, and had bred the next bug. A minimal daemon in C lost the same data, so no amount of watching could end them.

## What was built

Every `open` is answered with `FOPEN_DIRECT_IO | FOPEN_PASSTHROUGH`. Reads and writes still come to the node, and `mmap` goes to a
*twin* on a second FUSE mount that is in no tree. A twin's size never changes, and no program can name it, so only the node drops or
changes its pages. `docs/architecture.md` has the parts. The drop itself has [its own entry](careful-drop.md).

A prototype in C had shown that this works, with no leases, fences, commits or accounts of space. These are the choices that
were left, and where the product parts from it.

### When does a description end?

The visible mount's `RELEASE` comes at `close`, but a mapping must keep the description's `flock`, its `ETXTBSY` and an unlinked file's data.

| Option | Cost | Outcome |
|---|---|---|
| A write lease on the twin, tried until it is granted (the prototype) | No request | It says only that *nobody* has the twin open. A closes with a lock, B has the file open and waits for that lock: neither ever ends |
| `inotify` on the twin | No request | It counts closes but doesn't name them, and merges events |
| **The hidden mount answers `OPEN`, and so gets a `RELEASE` for each description** | One more round trip for each `open`, and one more request in the background | Exact, with no retry. It is also the only way to open a twin direct, which is how a mount refuses just the mappings through `O_RDWR` |

The twin's `OPEN` carries nothing of ours, so it is matched by its thread. Callers outside our process namespace are all thread 0,
and take turns between the two opens of one file. The two `RELEASE`s come by different queues, so a lock call first sends a `statfs`
through the hidden mount, but only if a description of that file is closed and not yet released there.

One caller on a busy machine, with the development build, old and new by turns, in µs for each of 4,000 files:

| | Before | With twins |
|---|---|---|
| Create, write, tag, close | 542, 589, 703 | 564, 633, 713 |
| Open, read, close | 448, 453, 457 | 477, 496, 469 |

So it costs 10 to 45 µs for each `open`, where the prototype's pool cost 4 to 6. **Untried:** a file that is only open for writing needs no twin, which would spare the main job all of that.
But the kernel fails a plain `open` that it finishes after a passed-through one, so a reader would have to wait for proof that the writer's is through. A request by its handle is such proof; an idle writer sends none.

### How does the node change a mapped page?

| Option | Outcome, by reasoning |
|---|---|
| Change the file, then invalidate the page (as before) | Between the two, a store is written back with the old bytes around it. That needed a table of overtaken bytes, and detached pinned pages |
| Change the file, then copy into the page | If the page was evicted and is faulted in between, a program sees the new byte, stores over it, and the copy undoes the store (L146 again) |
| `NOTIFY_STORE`, then change the file | It doesn't wait for a write-back, so an older copy of the page can be made after the change |
| Drop the page carefully, hold its faults, change the file | Right, and simple. But each write to a mapped page costs a test for pins and a fault, and waits for any direct read |
| **`pwrite` to the twin, and make the change when that comes back as a request** | Each byte changes once in the page. The kernel orders it with write-backs, and we make a file's writes in the order in which we read them |

The node keeps the set of pages that it has *given*, under its own mutex. A change that touches one fails there with `Mapped`, before it has done
anything. So an ordinary write pays one look into a map, and a first fault can't slip between the check and the change.

Bytes beyond the end go the other way: into the twin first, where they are nobody's yet, and then into the file with the new size. A fault in between
would fill the page without them, so it cancels the permission, and the step is made again.
Whole pages that are punched or cut off are dropped, with their faults held until the file has changed. Writing zeros into them would have freed no space.

The price: a write that touches mapped pages is several transactions. No reader sees it torn, since the lock stays and local reads wait. But a crash can keep a part of it.

### What about the visible file's own pages?

`sendfile` and `splice` still read through them on Linux 7.3, and a store to the twin would leave them stale with no word to us. Flushing the twin
and invalidating the page just after it is filled leaves a window. So the two caches *displace* each other, a whole file at a time, and whoever
had the other dropped comes first and keeps its pages for 2 ms. A twin that can't be stored to was first thought to need to displace nothing.
But the kernel drops visible pages only after a `write` has its answer, so a load could show the new bytes and a later `sendfile` the old: the promises' profile `ragged` found that in 2 runs of 2.
So a change in place drops the visible pages first and holds their reads, and a fault displaces those that a change has outdated.

### A revocation now runs to its end

Before, any fault cancelled a revocation that no recall stood behind. With displacement that would starve. So a promise has stages
(`Kept`, `Unpinning`, `Due`, `Dropping`), and gets no pages in the last.

## What went, and what stayed

Gone: `fillers`, `direct_reads`, `late_reads`, `page_copies`, the old `pinned`, `copiers`, `bell/`, `anchors`, the node's `overtaken`, and the peeker's writes.

**`fuse` didn't get under 12,000 lines, as was planned: it has about 17,000, as before.** What went is about as long as `pages/`. The plan, made by reading, also struck out
`clearings`, `clearers`, `sure_size`, `resizers`, `page_readers` and much of `ends` and `setters`. But those guard the *visible* file's pages and size, which `sendfile`, `splice`
and a user's private mappings still go by. With `clearings` switched off, the trial `clean-page-beside-a-slow-clearing` got zeros for appended bytes in 268,000 and 292,000 calls, by
`sendfile` and by loads alike. With it, there were none. No store is at stake there any more, but that is a wrong answer that was right before, so they stay.
The others were kept by reasoning alone. They can go once `sendfile` passes the cache by on every kernel that we support, and users' mounts have twins or refuse private mappings.

## Traps

- **A short read truncates the twin.** A fault is answered with whole pages or with an error. Read-ahead across the end fails, and the kernel asks again page by page.
- **A write-back needs a description that was mapped for writing.** A direct read can dirty a page after the program's has gone, so the node maps its own once.
- **`msync` and `MADV_REMOVE` hold the twin's inode lock, and `pwrite` wants it.** Nothing that they wait for may wait for a change in place.
  That includes faults: `MADV_REMOVE` locks each of its pages after our answer. A fault waited for a merge, the merge for a `write` that had begun since, and that for the lock. An independent check hung one node so within 5 s
  (`remove-beside-a-read`). Now a fault stops waiting, as `msync` does, once our `pwrite` is outstanding. Refusing `MADV_REMOVE` would have been one line, and a break.
- **Without a lease a twin's pages go even during a change in place.** Its `pwrite` then looked like a write-back whose lock had gone, and it and later syncs gave `EIO` (the promises' profile `rivals`, in an outage of the stores). Now the change begins again.
- **A creator that has its answer is still in `open`, with the directory locked,** until the twin's `OPEN` is answered. So the warden aborts the hidden mount *before* it waits for a dead node's setters.
- **A description counts as lingering until its locks have begun to end,** not until its `RELEASE` is read. The two mounts have a thread each.
- **While a change is in place, no other may touch the file.** The kernel's inode lock isn't enough: merges of late bytes, and a `CREATE` that finds the file and truncates it, come without it.
- **A hidden mount's limit on dirty pages is its own.** A test that raised the visible mount's limit hung.
- **An invalidation that sleeps at a page outlasts its revocation,** and goes on through the file when that page is filled. One hit a pinned page during a test for pins, and an
  asynchronous read lost a page. Each such call now holds off tests, and keeps the twin from going to another file.
- **A user's warden closed the placeholder for the hidden connection,** so the last warden found a descriptor missing and did nothing. Only `killed-users-node-and-warden` showed it.
- **Trials can go on passing and test nothing.** Those of clearings held a call up by 200,000 mappings, which now go to the twin, and checked by `read`, which passes the cache by. They now check loads and `sendfile`, and
  `clean-page-beside-a-{slow,stuck}-clearing` also run on root's mounts with passthrough refused, as before Linux 6.9. That showed [H210](../bugs/H210-fault-beside-an-overdue-look.md) to be open still for the visible file's pages.
- Two tests stalled a drop by a truncation, during which the kernel sent no write-backs. A twin is never truncated, so they had to find other ways.

## What it costs

- Shared mappings need real root and Linux 6.9, and through `O_RDWR` also `mbind` and a `syncfs` that is heard. Other mounts give `ENODEV`.
- The visible mount has a stacking depth of 1, so one overlay fits on top of it, and no longer two.
- A truncation no longer discards a *private* mapping's copied pages beyond the new end. Invalidation can't.
- A change in place holds the lock while its pieces wait for the backlog or for space. It is admitted first, so that is rare.
- The pool of twins never shrinks. Each costs the kernel an inode.
