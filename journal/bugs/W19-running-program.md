# W19: another node overwrote a running program

**How it showed.** `cp` over a program that was running on another node succeeded, and the program died or ran the new code.

**Cause.** The kernel keeps a file from being both run and written only on its own machine.

**Fix.** An `open` for `execve` has a flag of its own, so each node counts the handles that run a file and those that write to it (`node/locks/programs.rs`). Either kind is counted first, and then asks the nodes that
have the file open, by a notice. A node that has the other kind first catches up with its kernel's closes. Truncation by path asks too. Nobody is asked if no other node can have the file open.
File locks would have ended any node that was fenced while it ran a program.

At first writers asked only about a file with an execute bit, so `chmod -x` ended the protection. Now the inode remembers that it has had one. Asking about every file would have made each opening of a shared log wait for any silent node that has it open.

A change that comes by no handle, as the library's do, is stopped in its transaction if the file may be running. It is then made again, counted as a writer for as long as it lasts. A file that a program has open for writing through its ring counts too,
on its own node as well: no kernel knows of that descriptor.

**What is left.** A node without a lease isn't heard.

**Tests.** The trials `running-program-overwritten` and `running-program-made-plain`, `posix::programs`, `programs` in the simulation, and `a_file_that_is_open_for_writing_through_a_ring_cannot_be_run`.

**Cost.** A round trip, to each node that has the file open, for every `execve` and every opening for writing of a file that has been executable. The library pays it at its first write to one, and again once it has let go of the file or somebody has wanted to run it.
Asking at every write failed the simulation's test of appends beside a reader. They wait out the lease of such a node that is silent. Protocol 10 has the notice `Wanted`, and format 9 a bit in the inode's mode.

An independent check replaced programs and scripts on one node and ran them at once on another, with no refusal. It found the case of `chmod -x`.
