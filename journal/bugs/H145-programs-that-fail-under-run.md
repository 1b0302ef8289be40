# H145: some programs that work alone failed under `shoal run` (open for musl)

An independent tester of the clients found each case.

| How it showed | Cause | Fix |
|---|---|---|
| `ctypes.CDLL("libc.so.6").fsetxattr` gave `EBADF` on new files. After its `umask`, files silently got the former one | `dlsym` on a library's own handle finds that library's function, and not our hook | `dlsym` has a hook. Once it gives out a function that we stand in for, the library stands aside (`preload/hooks.rs`) |
| A service that ignored `SIGPIPE` died of it | Rust ignores that signal before `main`, and gives the default to a program that it starts | `shoal run` notes it before `main`, and restores it (`cli/run.rs`) |
| A program with AddressSanitizer refused to start | It wants to be the first library, lest another hide its `malloc` | Our library turns that check off, by the sanitizer's function for default options. A program that has such a function of its own needs `ASAN_OPTIONS=verify_asan_link_order=0` |

**Open.** A program that is linked dynamically to musl exits with 127. Its loader obeys `LD_PRELOAD` too, and can't load our library, which needs the GNU loader and `libgcc_s`. None of our code has run by then.
Leaving the variable out when the program itself is musl's would do nothing for a child. A library without Rust's standard one would still need `dlvsym`, which musl lacks.
A path that only the GNU loader can expand worked by hand on Debian: with `LD_PRELOAD='/usr/$LIB/../../../PATH'` a musl child started, and a GNU program had the library.
It wasn't adopted. The variable would no longer be a plain path, which `packaging/build-deb` and several trials take it for, and every program would complain in a root that has no `/usr/$LIB`.

`dlvsym`, `dlmopen` and `RTLD_DEEPBIND` still go past the hooks, as a system call of the program's own does.

**Tests.** The trials `run-with-ctypes`, `run-keeps-sigpipe` and `run-with-a-sanitizer`, each seen to fail. `run-with-musl` is expected to fail.
Tests that mean to go past the hooks now find their functions by way of `dlvsym` (`programs/plain.py`).

**Cost.** A program that finds such a function by `dlsym` is no faster under `shoal run`.
