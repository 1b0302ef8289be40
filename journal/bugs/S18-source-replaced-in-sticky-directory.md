# S18: a user's `rename` replaced root's file in a sticky directory

**How it showed.** An independent check of [S4](S04-sticky-directory.md) had a user and root make the same rename into a sticky directory, on two nodes. Root's left another file under the old name.
In 37 of 300 rounds both succeeded, and the user's had replaced the file that root had put there.

**Cause.** The node took the kernel's word for a file that the caller had looked up under *either* name. The kernel had checked this one as the source, in an open directory, and it was now the target.

**Fix.** Each name is judged by what the kernel checked under that name alone (`node/fs/rename.rs`).

**Test.** `posix::renames::a_file_that_was_seen_as_the_source_is_not_replaced_in_a_sticky_directory`, which failed before.

**Cost.** None.
