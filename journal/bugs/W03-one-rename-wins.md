# W3: several nodes succeeded in the same `rename`

**How it showed.** Workers claimed jobs by `rename(queue/JOB, taken/JOB)`, and a quarter of the jobs went to more than one.

**Cause.** The kernel looks up the old name and then the new. If another node makes the same rename between the two, both lead to one file, which to the kernel means two links and nothing to do.
It returns 0 without a request.

**Fix.** With no timeouts, the kernel asks for a directory's attributes before every lookup but the second of a `rename`. So the mount knows that lookup (`fuse/sightings.rs`). If it finds the file
that the first did, one transaction checks that both names lead there. If either is gone, the new name is said to be free. If both are taken, the answer is a *stand-in*: a file that doesn't exist, and belongs to the caller.
Either way the kernel sends its request, or gives the error that the node would, whatever the call's flags. A rename also gets a stand-in for a directory that the kernel has elsewhere, and couldn't move under its own locks.

**Callers that can't be seen** all have the number 0, so that lookup can't be recognised. But a rename has both directories locked from its first lookup on. The mount keeps every name that it has given such callers since the directory's lock was
last seen in other hands (`fuse/unseen.rs`). Before it gives a file under a new name, it makes a lookup of its own in the former name's directory. If that gets the lock, no rename has the former name. If it sleeps at the lock, the caller may be
that rename, and the answer is `ESTALE`. A free name or a stand-in would be wrong for a `stat`. Time decides only how soon that answer comes, never whether the file is given.

**What is left.** Such a caller gets `ESTALE` if it loses the race twice running. While it waits the mount keeps looking, so the file must stay put for 20 ms each time. With no way to the former directory, as on a mount
that is no longer where it was made, the call is only made to start again once, which doesn't rule the race out.

**Tests.** The trials `one-rename-wins` and `one-unseen-rename-wins`, `posix::races`, `posix::renames` and `posix::unseen`. Six programs that exchanged the same two names used to get `ESTALE`.

**Cost.** An unseen caller's first lookup of a file that another node has renamed takes a thread and a lookup. If the call itself has that directory locked, as `unlink` does, it waits 20 to 120 ms and starts again.

An independent check passed a token among six programs, by renaming it to and fro. The answer was then always `ESTALE`, and 20 of 6,256 calls failed with it: hence the free name, and `posix::renames`.
It also found the fault with unseen callers: beside one program that calls `stat`, 63 of 200 jobs went to two workers.

An independent check of the part for unseen callers ran the profile `unseen`, and found no second winner. It only read the stand-ins.
