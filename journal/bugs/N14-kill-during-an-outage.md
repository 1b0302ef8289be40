# N14: SIGKILL didn't end a program that waited during an outage

**How it showed.** With the store stopped, a program in `fsync` stayed in state D after SIGKILL. Once a FUSE daemon has read a request, its caller can't die before the answer.

**Options.** `INTERRUPT` says that a signal has come, but not which, and only once for a request. Answering `EINTR` to every one would fail calls of programs that handle signals, and miss a SIGKILL that follows another signal.
So a request that has waited half a second looks at its caller's pending signals, and goes on looking (`fuse/killed.rs`).

We first looked for SIGKILL alone, since Linux turns other fatal signals into that. It doesn't while another signal is pending, so a SIGTERM after a handled SIGUSR1 was missed.

**What is covered.** Following a path, attributes, listings, reads, `statfs`, `fsync` and `fdatasync`. Once the lease has ended, every call by path waits at its first step, and so can be killed.

A `write` is one transaction, which is dropped if it has yet to run (`kill-a-writer-during-an-outage`).

**What isn't.** Any other change that the node has already been sent. Answered early, it could be made after the changes of the program's successor; dropped halfway, it could leave the kernel a wrong size. It needs the node to fail a transaction that hasn't begun.
Nor are `open` once its path has been followed, `syncfs`, page faults, and callers that the mount can't see. `df` still waits, since it asks for the root's attributes, but it can be killed.

**Tests.** The trials `kill-during-an-outage` and `kill-readers-during-an-outage`. `kill-a-change-during-an-outage` and `kill-a-syncfs-during-an-outage` are expected to fail.
A trial with `ftruncate` passed, probably because the kernel first reads an attribute, and that request can be killed.
