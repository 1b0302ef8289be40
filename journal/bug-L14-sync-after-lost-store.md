# L14: a sync succeeded after a store was lost

**How it showed.** A page couldn't be written back at `munmap`, because its sector was damaged. A later `fsync` of the mount's directory succeeded.

**Cause.** The kernel was given the error, and tells only those who sync that very file. The node kept no note of it.

**Fix.** The node notes each write-back that fails. Its next sync of any kind fails, or else its exit does.

**Test.** The trial `sync-after-lost-store`.

**Cost.** That one `EIO` can go to a program which has nothing to do with the file.

An independent check read the fix. Only one sync fails: if another program's comes first, the program that stored hears of it only by syncing that file, or perhaps from the kernel's `syncfs`.
