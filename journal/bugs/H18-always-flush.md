# H18: `fcntl` gave `ENOLCK` on a thread's 65th new file

**How it showed.** A thread that had made 64 files with `O_EXCL | O_WRONLY` could take no `fcntl` lock on the next. `docs/posix.md` admitted it.

**The cause.** Such descriptors were opened with `FOPEN_NOFLUSH` to save a request. `FLUSH` is the only word that a process's locks must end, so locks had to be refused ([112](../decisions/112-six-small-wrong-answers.md)).

**The fix.** Every `close` flushes. `fuse/unflushed.rs` is gone.

**The test.** `posix::locks::closing_any_descriptor_of_a_new_file_ends_its_locks`, which used to demand the `ENOLCK`. `a_refusal_waits_for_the_holder_to_hear_of_a_close` relied on such a descriptor
to close a file on a paused node, and now ends the description by `munmap`.

**Cost.** One more request for each file that is ingested through a mount. It wasn't timed.

An independent check read the two changed tests. The first now demands more, and the second as much as before.
