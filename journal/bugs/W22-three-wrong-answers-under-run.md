# W22: three wrong answers under `shoal run`

## `chown` to a user who isn't mapped

`run-in-a-user-namespace`: on a mount made in a user namespace, root gave a file to user 70000, which the kernel would refuse. The ring let root give files to anybody.
Now, unless the node's namespace maps every user and group, root is lent only what any user is (`fuse/rings/mod.rs`). Its other `chown`s go to the mount.

## A mount that has just been made read-only took files

The kernel tells no file system of that, and the node learnt of it by watching the program's table of mounts ([112](../decisions/112-six-small-wrong-answers.md)). Calls went through in between.
Now the library asks the kernel before each call that changes something (`is_writable` in `preload/place.rs`). It asks to set an ACL that is too short, which gives `EROFS` or `EINVAL` and reaches no file system.
`statmount` would be plainer, but containers' and services' filters forbid it. The node still watches, for a program that doesn't ask.
The test is `a_mount_that_is_made_read_only_takes_no_further_call`.

## A raw `stat` of a placeholder showed `/proc`

A placeholder was a descriptor of `/proc/self`. No file of the kernel's own refuses `stat`, so it is now one of a *blank* inode of the mount, whose attributes the node refuses (`fuse/rings/blank.rs`).
A look that goes past the C library then fails, as a read or a write already did. Entry 112 declined this for its cost.
The test is `a_look_that_goes_past_the_library_is_refused_and_not_misled`.

## Cost

Each file that is opened through a ring now waits for two requests, the directory's attributes and the blank's name, and so for a paused node. Each change takes one more system call.
Run alternately on a very busy machine, `tar` of 3,000 tiny files took 0.34 to 0.45 s under `shoal run`, and 1.3 to 1.6 s on the mount. It wasn't timed against the code before.

An independent check ran 22 calls on the blank inode by its name, such as `open`, `rename`, `link` and those on attributes. None changed anything or harmed the node.
