# A mount reads its caller's path

## The problem

[81](081-a-path-in-one-request.md) did nothing for mounts, and the customer uses mounts. The kernel asks for one name at a time, checks each directory's permissions itself,
and caches what it is told. A change still took four requests in a row, each a round trip and a turn on one of the leader's threads.

## The choices

| | What became of it |
|---|---|
| Answer with no lock, and let the kernel cache nothing | Not built. The kernel then asks again for each directory's attributes, and we can't tell that from a later `stat`, which must be exact |
| Lock only inodes. An inode holds its first name, so its lock vouches for that name | Not built. It saves two grants of five but no round trip. And it is wrong: recalling a *name* also waits until its holder's kernel has finished a rename. Without that, one node sees the new name while the other still shows the old |
| **Read the path from the caller, and ask for all its locks at once** | Chosen |

The caller sleeps in its call until we answer, so `/proc` has the call's arguments, and we already read a write's flags there. When a lookup lacks a lock, the mount reads the path, and one request has
the leader lock and read every step of the rest (`fuse/whole_paths.rs`, `server/locks/walks/whole.rs`). A directory and the name in it come in one grant, and are read side by side. For `unlink` they come ready for writing.

This is only a head start. The lookups then run as they always did, and find their locks at hand. A wrong path, a symbolic link, or a mount that may not trace its callers costs time and nothing else. It works for any names.

## What it had to avoid

- **The kernel hasn't judged the caller yet.** Anybody could have taken locks, and timed the answers, beneath a directory that is closed to them. The leader stops where the user isn't plainly allowed: it must be root, or the owner, or the mode must
  let everybody in and there be no ACL. From there the mount goes on a step at a time.
- **Taking a name for writing tears it out of other kernels,** even from under a working directory. So that is done only for a file, which the user may remove. It is never done for a name that is to be made.
- **A program can make its memory slow to read.** So that is done on other threads, 32 at most, and a lookup waits 100 ms at most for the path and its locks together (`whole_path_wait`).
- **Reading the path gains nothing for its last name.** A directory in which that has happened is left alone for 30 s.

Our first version asked for nothing if the node held the first name's lock but hadn't read it. The end-to-end test counted three requests instead of one.

## The counts

48 mounts, on a very busy machine, with `whole_path_wait=0s` and without. The first pair is for one change, as the difference from a run with none, at 20,000 files a second for 20 s.
The second changes the files of an earlier run of three million, with no shared directories, and includes a new directory for every ten changes.

| | A name at a time | The whole path |
|---|---|---|
| Requests | 4.1 | **1.4** |
| Grants | 5.2 | 4.0 |
| Recalls | 2.6 | 2.2 |
| A change takes | 15.3 ms | 10.5 ms |
| A read of another node's file takes | 9.2 ms | 6.4 ms |
| Old files: requests | 3.8 | **1.5** |
| Old files: grants | 6.7 | 4.4 |
| Old files: a change takes | 15.4 ms | 8.9 ms |

Processor time for a file was the same within the noise: on one machine, reading the path costs about what the round trips did.

Recalls hardly fell, since a mount keeps a lock until a second after its promise to the kernel has run out. In a run of 20 s a directory is visited about that often. On old files a trace showed 0.5 recalls for a change, and in a
real archive two changes seldom meet at all. So we didn't shorten the promises, which would cost every path a revocation.

## Planted bugs

| The bug | A test that fails, in `sim/tests/sim/walks.rs` |
|---|---|
| A name is read before its lock is granted | `a_path_that_is_locked_for_a_kernel_shows_what_is_not_committed` |
| So is the file | The same |
| Every user is taken for root | `a_user_takes_no_lock_from_others_that_its_call_could_not` |
| A directory's name is taken for `unlink` | The same |
