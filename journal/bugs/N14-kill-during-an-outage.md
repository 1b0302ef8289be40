# N14: SIGKILL didn't end a program that waited during an outage

**How it showed.** With the store stopped, a program in `fsync` stayed in state D after SIGKILL. Once a FUSE daemon has read a request, its caller can't die before the answer.

**Options.** `INTERRUPT` says that a signal has come, but not which, and only once for a request. Answering `EINTR` to every one would fail calls of programs that handle signals, and miss a SIGKILL that follows another signal.
So a request that has waited half a second looks at its caller's pending signals, and goes on looking (`fuse/killed.rs`).

We first looked for SIGKILL alone, since Linux turns other fatal signals into that. It doesn't while another signal is pending, so a SIGTERM after a handled SIGUSR1 was missed.

**What is covered.** Following a path, attributes, listings, reads, `statfs`, `fsync` and `fdatasync`. Once the lease has ended, every call by path waits at its first step, and so can be killed.

A `write` is one transaction, which is dropped if it has yet to run (`kill-a-writer-during-an-outage`).

Other changes of names and attributes are dropped likewise, but only until their transaction has run (`node/txn/unmade.rs`). Answered early, a change could be made after those of the program's successor.
`syncfs` goes on without its caller, and leaves any loss for the next to report. `lseek` is dropped.

Locks are [F144](F144-a-killed-holder-of-a-lock-did-not-end.md).

**What isn't.** A change that has been made, and waits to be told or committed. `fallocate` and copies, which take several steps. `open` once its path has been followed, as for `lsattr`. `msync`. Page faults and `sendfile`, which wait for a page that the kernel has locked.
By reading, an append to a file that is open for reading waits in the kernel, for the lock by which the warden holds it back. A caller that the mount can't see has no signals to look at, and `INTERRUPT` alone would fail programs that handle them.
`df` still waits, since it asks for the root's attributes, but it can be killed.

**Tests.** The trials `kill-during-an-outage`, `kill-readers-during-an-outage`, `kill-a-change-during-an-outage`, `kill-a-syncfs-during-an-outage`, `kill-a-seek-during-an-outage` and `killed-changes-are-not-made-later`. `kill-an-unseen-caller-during-an-outage` and `kill-an-msync-during-an-outage` are expected to fail.
