# F816: import failed beside any rename, or after a lazy unmount

**How it showed.** Independent tests of searches and of clients found these.

**Cause.** `openat2` gives `EAGAIN` if any rename on the machine crosses a `..`. A detached mount has no canonical path.

**Fix.** The call is made again, and that prefix is left out. A `Node` also failed at once if a store refused its connection. It now tries again until its `timeout`, and then raises that refusal.

**Tests.** `import-fails-beside-any-rename`, `python-imports-after-lazy-umount`, `python-joins-while-a-store-restarts`.

**Cost.** A wrong address is reported only after the `timeout`.
