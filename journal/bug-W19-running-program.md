# W19: another node overwrote a running program

**How it showed.** `cp` over a program that was running on another node succeeded, and the program died or ran the new code.

**Cause.** The kernel keeps a file from being both run and written only on its own machine.

**Fix.** An `open` for `execve` has a flag of its own, so each node counts the handles that run a file and those that write to it (`node/locks/programs.rs`). Either kind is counted first, and then asks the nodes that
have the file open, by a notice. A node that has the other kind first catches up with its kernel's closes. Truncation by path asks too. Nobody is asked if no other node can have the file open.
File locks would have ended any node that was fenced while it ran a program.

**What is left.** Writers ask only about a file with an execute bit, so `chmod -x` ends the protection. The library doesn't ask, and a node without a lease isn't heard.

**Tests.** The trial `running-program-overwritten`, and `posix::programs`.

**Cost.** A round trip, to each node that has the file open, for every `execve` and every opening of an executable for writing. They wait out the lease of such a node that is silent. Protocol 10 has the notice `Wanted`.

An independent check replaced programs and scripts on one node and ran them at once on another, with no refusal. The trial `running-program-made-plain` shows the case of `chmod -x`, and is expected to fail.
The Python library only makes new files, so that case needs a Rust program that links the node.
