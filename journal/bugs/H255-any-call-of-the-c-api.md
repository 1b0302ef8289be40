# H255 again: Python aborted at its exit, in a call that PyO3 made

**How it showed.** The trial `python-exits-as-searches-end` failed once, with `SIGABRT` and no message.

**Cause.** Before 3.14, an exiting interpreter ends a daemon thread that wants the GIL with `pthread_exit`. The backtraces showed that beneath `PyOS_FSPath`: PyO3 was converting a `Path` argument, whose `__fspath__` is Python code. The C library aborted when it couldn't unwind our frames. [The first fix](H255-python-crashes-at-exit.md) guarded only three calls of our own.

**Options.** Passing a string mends one call, but mappings, imports and garbage collection run Python code too. A guard inside each of our functions comes too late, since PyO3 converts the arguments first.

**Fix.** The linker's `--wrap` sends every C API function that the module imports through a guard, which stops an unwound thread for good (`python/src/exit.rs`, in place of `callback.rs`). A test compares the module's imports with the wrappers. The extra call's cost wasn't timed.

| Aborts, development build | Before | After |
|---|---|---|
| The trial's program, 12 at once on 6 cores | 16 of 712 | 0 of 1,274 |
| The race forced, as in `test_processes.py` | 10 of 10 | 0 of 10 |

With the fix, a release build without LTO had 0 of 113 and 0 of 6. One with LTO wasn't tried.

**A second fault.** Before the fix, `weakref`'s exit handler was also seen to die of "dictionary changed size during iteration": daemon threads were making and ending finalizers, as each search of a `Mount` did. The same handler runs the last sync of a `Node` that was never closed, so it could skip that sync. No such loss was reproduced. Searches now close their descriptors by `__del__`, and leave that table alone.
