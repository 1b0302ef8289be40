# W20: an asynchronous `RWF_NOAPPEND` appended

**How it showed.** On a descriptor with `O_APPEND`, an AIO write with `RWF_NOAPPEND` at a former end of the file went to the present end.

**Cause.** FUSE drops the flag, so the request looks just like an append from a kernel that is behind. It was taken for one.

**Fix.** For AIO the node reads the flags of what is being submitted from the caller's memory. If none has `RWF_NOAPPEND`, it appends as before. For `io_uring` it looks for the write's entry in the program's rings, and knows it by its data (`fuse/submissions.rs`). It appends if it finds that, and no entry with the flag that could lead to this offset. Otherwise it sets the kernel right and refuses with `EAGAIN`. Made again, an append has the true end in it, and the other write gets `EOPNOTSUPP`.

**What is left.** A caller whose call can't be seen at all, as from another process namespace, still appends. Refusing there would fail the plain `write` of every shared log in a container, each time that another node had appended. The trial `hidden-noappend` shows it.

**Test.** `posix::ends::an_asynchronous_write_that_must_not_append_never_does`, which was a case in `limits.py`. The trials `append-by-io-uring` and `shared-log-by-io-uring`.

**Cost.** At first every append through `io_uring` that followed another node's got `EAGAIN`, as an independent check found. Now only one whose entry is gone does: the trial `append-by-a-reused-entry`.
Its flags are then in the kernel alone, and to guess would put data in the wrong place.
