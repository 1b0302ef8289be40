# H22: with glibc 2.31 the library broke `realpath` everywhere

**How it showed.** `run-with-older-glibc`: `realpath(path, NULL)` failed in any program that had the library loaded, on any file system.

**The cause.** Before 2.36, `dlsym(RTLD_NEXT)` gives a function's oldest version. `posix_spawn`, `posix_spawnp` and `lio_listio` have an older form too.

**The fix.** For those, if `dlsym` has given the oldest, the library asks for the newer by `dlvsym` (`preload/entry.rs`). Always asking that way would pass over another preloaded library.

**Tests.** The trial, with Debian 11's library. `the_library_calls_no_hook_of_its_own_and_no_old_form_of_a_function` needs no old library: its program has a `dlsym` that behaves as the old one did.
It also fails if any other hook is on a function with two forms.

**Cost.** None.

An independent check only read the fix, and found no fault.
