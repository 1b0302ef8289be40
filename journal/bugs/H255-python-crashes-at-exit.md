# H255: Python crashed at its exit while a daemon thread read a search

**How it showed.** An independent tester of the clients found it, with a development build of the package: `SIGSEGV` or `SIGABRT` in 8 exits of 10. A release build wasn't tried.

**Cause.** Each hit's path is made by Python code that runs beneath ours. If that code wants the GIL while the interpreter ends, its thread's stack is unwound, and our frames then freed objects without the GIL.

**Fix.** A thread that is unwound into our call stops there for good, as it does in Python 3.14 (`python/src/callback.rs`). That covers a hit's path, a tag's value, and the pieces of a file.

An independent attack found that freeing a search runs Python code too. That is now guarded as well.

**Tests.** The trials `python-exits-beside-a-search` and `python-exits-as-searches-end`, which fail without their fixes.
