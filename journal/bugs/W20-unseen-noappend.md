# W20: an asynchronous `RWF_NOAPPEND` appended

**How it showed.** On a descriptor with `O_APPEND`, an AIO write with `RWF_NOAPPEND` at a former end of the file went to the present end.

**Cause.** FUSE drops the flag, so the request looks just like an append from a kernel that is behind. It was taken for one.

**Fix.** For AIO the node reads the flags of what is being submitted from the caller's memory. If none has `RWF_NOAPPEND`, it appends as before. For `io_uring` it looks for the write's entry in the program's rings, and knows it by its file and its data (`fuse/submissions.rs`). It appends if it finds that, and no entry with the flag that could lead to this offset. Otherwise it sets the kernel right and refuses with `EAGAIN`. Made again, an append has the true end in it, and the other write gets `EOPNOTSUPP`.

A caller whose call can't be seen at all, as from another process namespace, can't be refused: that would fail the plain `write` of every shared log in a container.
Instead its kernel is kept from having a former end (`fuse/former_ends.rs`). It follows the file, and takes the inode's lock before it answers a notice of a larger size. A write at a smaller offset is then no append, and gets `EOPNOTSUPP`.

**What is left.** Such a caller's write that another node's append overtakes: the trial `hidden-noappend-in-a-race`. **No daemon can get that right.** Let two nodes each have a write at the file's end, on a descriptor with `O_APPEND`.
The one that goes second must append if it is plain, and overwrite if it has the flag, and its request is the same either way. Only refusing it is safe for both, and then no two such programs could share a log.

An independent check of the fix used a flagged write's entry again, for a plain write of the same data to another file. That passed for it, and it appended: the trial `noappend-beside-a-mirror`. So the entry's descriptor must now lead to the file.
It still appends if the plain write goes to the same file: the trial `noappend-beside-its-twin`. By reading, so it does if that write names a registered file, which we can't identify.
The node then has the same request and sees the same entries as if the first write had been plain.
Refusing whenever an entry that is gone may be under way would be safe. But by reading it would refuse every such append of a program that has an `accept` or a poll waiting in its ring, so it wasn't built.

**A try that failed.** If the kernel made a doubtful write again by itself, its new offset would tell, and no entry would be needed. So the node answered that it had written no bytes, after which `io_uring` goes on with a write.
The program still got `EAGAIN`, in the trial `append-by-a-reused-entry`. By the kernel's source, a worker tries again only on a ring that polls, or for a write that was forced to be asynchronous. The request has the file's flags and `O_SYNC`, and nothing else of the call's.

By reading, an end also stays in doubt if a call of that node's held the inode's lock during the notice, or if the descriptor was opened in sight or got `O_APPEND` later. Those weren't tried.

**Test.** `posix::ends::an_asynchronous_write_that_must_not_append_never_does`, which was a case in `limits.py`. The trials `append-by-io-uring`, `shared-log-by-io-uring`, `hidden-noappend` and `hidden-shared-log`.

**Cost.** At first every append through `io_uring` that followed another node's got `EAGAIN`, as an independent check found. Now only one whose entry is gone does: the trial `append-by-a-reused-entry`.
Its flags are then in the kernel alone, and to guess would put data in the wrong place.

So does one whose descriptor has been closed meanwhile.

On a user's mount, and for callers outside the node's process namespace, a descriptor that only appends now slows other nodes' appends as a reader does.

## An end that was cut off

We had this down as a race, and it needed none. Append five bytes, truncate to two from another node, and write one with the flag at 5: the file held `fiF`.
Only a notice of a larger size struck former ends off. Now the look that follows a truncation is followed by a recount: take the inode's lock, read the kernel's size, and take the lock again (`KeptSizes::recount_among_writes`).
The first lock ends the write that may have yet to raise the size, and the second any that read an older one. With one lock, our own last write's end had to stay in doubt, and that is the usual end to be cut off.

The trial `hidden-noappend-after-a-truncation` failed before. It costs two probes for each truncation, only on a node where a caller that may hide has the file open for appending.

## What is the platform's

What is left is now K20. On a minimal daemon that sends no notices, we let a file grow behind the kernel's back, and wrote at 0 with and without the flag. The two requests were the same in all 81 bytes but for their serial numbers, and both gave `firstF`.
An independent check failed to refute this:

- **Where the calls overlap,** both kernels have read their sizes before either daemon hears of it. To refuse would fail `>>` on every shared log in a container.
- **Where they don't,** the descriptor only appends, was opened in sight, and so its kernel isn't told of sizes. Telling every appender would leave only the overlap. We measured that by taking `CAP_SYS_PTRACE` from the nodes, with a log open on four of them:

| Appends a second, one run each | Not told | Told |
|---|---|---|
| One writes | 21,484 | 199 |
| All four write | 14,029 | 250 |

We also thought of giving such a kernel an absurd size whenever the lock leaves, so that an append's offset could be nothing else. But the descriptor's position would then be absurd too, and any limit on file sizes would kill the program.

`append-by-a-reused-entry` is an error with nothing written, and is now H620.
