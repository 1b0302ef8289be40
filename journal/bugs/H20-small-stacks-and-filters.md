# H20: under `shoal run` a program crashed on a small stack, or died of its own seccomp filter

**How it showed.** `run-on-a-small-stack`: a thread of 24 KiB, or a handler on 16 KiB, crashed at its second file. `run-confined`: a program that had confined itself was killed in `stat` or `fopen`.

**The causes.** A ring's records, of 17 KiB, were built on the caller's stack and then moved. And each hook asked for itself whether the library had stood aside, some of them only after a system call.

**The fixes.** All that runs under the library's lock now runs on a stack of the library's own (`preload/stack.rs`). Signals are blocked there, so one is enough. Building the records in place would have mended only that one frame.
The question of standing aside is asked once, before any hook (`preload/entry.rs`).

A filter also outlasts `exec`, so the library now stands aside if it starts under one with no new privileges (`preload/confinement.rs`).

**Tests.** The trials, and `a_program_that_begins_under_a_filter_of_its_own_makes_no_call_of_the_librarys`.

**Cost.** A call still takes a few KiB of the program's stack, for a path. Every program reads `/proc/self/status` as it starts, and one in a sandbox is no faster than on the mount.

**A filter of root's** comes without that flag, and a container's can't be told from a harsh one (`run-under-roots-filter`, seen to fail). Standing aside under all would end `shoal run` in containers.
So the library now stands aside under any filter that hasn't been tried. `shoal run` tries its own, in a process that makes each of the library's calls and may die of that, and passes on how many there were.
A filter that is added later makes the number differ. Nor does the library make any call before it has looked, as it did for another library's constructor.

`run-tries-its-filters` checks that a harmless filter keeps the ring. It also traces a program with and without the library, so the list of calls can't fall behind.
That costs a process at each start under a filter. A bare `LD_PRELOAD` under one is no faster than the mount, and `shoal run` itself must be allowed to start a process there.

An independent check read the fix and ran its trials again. It tried no new case.
A second tried 24 calls under filters that kill for one, or refuse it. A refusal passed the rehearsal, so a program's calls failed where `dup3` or `lseek` was refused. Now it doesn't pass; `run-tries-its-filters` was seen to fail for that.
`shoal run` itself is still killed by a filter against `gettid`, `prctl`, `rt_sigprocmask`, `clone3` or `wait4`, before the program has begun.

An independent check of the rehearsal's errors ran the trial and read each call's arguments. None fails in another way without a filter, unless descriptors have run out, and the library then stands aside.
