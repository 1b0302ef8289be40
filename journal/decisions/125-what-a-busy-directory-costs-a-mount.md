# What a busy directory costs a mount

## The problem

`ls -l` of 200,000 names that other nodes are adding to should take 20 s, and took 53 to 60 ([96](096-names-that-are-known-in-advance.md)). Random names in shared directories should get half the rate of own
directories, and get a third or a fifth ([94](094-directories-that-many-nodes-share.md)). We supposed that both still waited for locks, and meant to fetch more of those at once.

## What we found

**`ls -l` doesn't wait for locks.** Its three calls for a file are a `statx` and two `getxattr`s. Only the first can need a lock, yet their medians were 93, 77 and 91 µs, and their tails alike.
Each call makes two requests. A busy directory's attributes get no timeout, so that no `stat` misses a change, and the kernel therefore asks for them whenever a path goes through it.

Nine mounts and 20,600 names, on a machine with four runnable threads for each core; one run each:

| | Requests for a file | µs in the mount's thread | In the node's other thread | Seconds |
|---|---|---|---|---|
| As it is | 6.0 | 92 | 54 | 5.0 |
| In a copy, the kernel keeps a busy directory's attributes for 20 ms | 3.1 | 66 | 48 | 3.8 |

**A random name** takes six requests from the kernel where one in an own directory takes four, and one round trip to the leader. Its profile is flat: about half is in the kernel, most of that switching threads, and
no function of ours has 2%.

## The options

| | Verdict |
|---|---|
| Fetch more files ahead of `ls` | It would gain nothing |
| Let the kernel keep the attributes briefly | A quarter off `ls -l`. But two `stat`s could then give the same time with another node's change between them, and we promise that they don't |
| Let it keep only the mode and owner | FUSE has one timeout, and an answer makes all attributes valid together |
| Answer that `security.selinux` isn't supported, so that `ls` stops asking | It isn't true, and `ls` would then hide labels that files have |
| Ask the leader about a name after making it | `O_EXCL` wouldn't be exact |

## The choice

Nothing is changed, and both aims stay unmet or unproven. `bench/rare.py` measures them. What is left is the cost of a request from the kernel, and of waking a thread for the leader's answer.
