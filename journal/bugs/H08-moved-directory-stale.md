# H8: a path through a directory that was moved earlier gave `ESTALE`

**How it showed.** At once, if the path had two moved directories and some program was renaming. After 30 s, if programs were making files in the old parent.

**Cause.** To move a name the kernel only *tries* its rename lock and the old parent's lock. The mount's own lookup never found the second free. And it remembered one
moved directory for each thread, so the next used up the kernel's only retry.

**Fix.** Kernels now follow each move as it is made ([W13](W13-old-parent.md)), and the mount puts all the directories of a trail in place, from the top. While its lookup fails,
it holds back the calls that have yet to take those locks: each begins with a request for a directory's attributes, and a thread's last requests tell whether it may have a lock already (`fuse/sightings.rs`).

**Tests.** The trials `moved-from-a-busy-parent` and `two-moved-directories`.

**Cost.** Calls on that mount can be held back, for 200 pauses of a millisecond at most, while a move is being followed.

An independent check ran the shuffle of eight nodes for 160,000 calls under load, fifty times as long as the test, and saw no `ESTALE`.
