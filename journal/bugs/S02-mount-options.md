# S2: `ro`, `nosuid`, `nodev` and `noexec` were missing wherever the mount spread

**How it showed.** In a service with its own mount namespace, a user wrote to a read-only mount, and became root by a set-user-ID file on it.

**Cause.** `mount.shoal` mounted first and set the options afterwards, by a bind remount. That changes one copy, and the others had been made by then.

**Fix.** They are flags of `shoal mount`, which gives them to `fsmount`, `mount` or `fusermount3` (`fuse/options.rs`). So the mount has them before it is in the tree.
`ro` is set on the file system too. `-o remount,ro` is now a true remount, which holds for every copy, as on any file system.

**Tests.** The trials `mount-options-spread` and `mount-options-in-namespaces`; `a_remount_as_read_only_holds_for_every_copy`.

**Cost.** `remount,ro` fails while a file is open for writing through any copy.

An independent check replaced a dead writable mount by a restricted one, in a shared tree with a slave namespace. Both copies had all four options, and no dead mount was left.
