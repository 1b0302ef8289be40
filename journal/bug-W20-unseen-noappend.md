# W20: an asynchronous `RWF_NOAPPEND` appended

**How it showed.** On a descriptor with `O_APPEND`, an AIO write with `RWF_NOAPPEND` at a former end of the file went to the present end.

**Cause.** FUSE drops the flag, so the request looks just like an append from a kernel that is behind. It was taken for one.

**Fix.** For AIO the node reads the flags of what is being submitted from the caller's memory. If none has `RWF_NOAPPEND`, it appends as before. Otherwise, and for `io_uring`, whose flags are gone by then, it sets the kernel right and refuses with `EAGAIN`. Made again, an append has the true end in it, and the other write gets `EOPNOTSUPP`.

**What is left.** A caller whose call can't be seen at all, as from another process namespace, still appends. Refusing there would fail the plain `write` of every shared log in a container, each time that another node had appended. The trial `hidden-noappend` shows it.

**Test.** `posix::ends::an_asynchronous_write_that_must_not_append_never_does`, which was a case in `limits.py`.

**Cost.** An `O_APPEND` write through `io_uring` can get `EAGAIN` after another node's append, as one with `RWF_APPEND` always could.

An independent check ran plain appends through a real `io_uring`. With `O_WRONLY`, every one that followed another node's append got `EAGAIN`, where all were made before; with `O_RDWR` none did. The fix stays, since the old bug put data in the wrong place. The trial `append-by-io-uring` shows this cost.
