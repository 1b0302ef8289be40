# W3: several nodes succeeded in the same `rename`

**How it showed.** Workers claimed jobs by `rename(queue/JOB, taken/JOB)`, and a quarter of the jobs went to more than one.

**Cause.** The kernel looks up the old name and then the new. If another node makes the same rename between the two, both lead to one file, which to the kernel means two links and nothing to do.
It returns 0 without a request.

**Fix.** With no timeouts, the kernel asks for a directory's attributes before every lookup but the second of a `rename`. So the mount knows that lookup (`fuse/sightings.rs`). If it finds the file
that the first did, one transaction checks that both names lead there. If not, the new name is said to be free, so the kernel does send its request, and the node decides.
For a directory, an exchange, or a call that can't be seen, the answer is `ESTALE`: the kernel starts again, and the old name is gone.

**What is left.** Threads outside the mount's process namespace all have the number 0. If several of one user make calls at once, that lookup can go unrecognised.

**Tests.** The trial `one-rename-wins`, and `posix::races`.

**Cost.** Such a call gives `ESTALE` if, twice running, other nodes move its source to its target and put another file in its place between the two lookups.

An independent check passed a token among six programs, by renaming it to and fro. The answer was then always `ESTALE`, and 20 of 6,256 calls failed with it: hence the free name, and `posix::renames`.
What is left is easy to meet: beside one program that calls `stat`, 63 of 200 jobs went to two unseen workers. The trial `one-unseen-rename-wins` is expected to fail. An untried lead: suspect any unseen lookup that finds a file
last seen under another name, and clear it by a lookup of our own in that other directory, which waits only if a rename has the lock.
