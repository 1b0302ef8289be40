# W420: `add-disk` said that a copy of one of the volume's disks was part of it

**How it showed.** An independent tester of the operator's tools found it. An added disk was copied, as by cloning its machine, and `shoal add-disk` was given the copy's address. It said that this was part of the volume, and exited with 0. The volume went on with the former store alone.

**Cause.** `claim` in `server/space/adding.rs` knew a repeated order by the disk's label, which a copy has too.

**Fix.** A disk with one of the volume's labels must also have the history of the disk that the leader uses, which a copy never has. Otherwise it is refused. A store draws a new history as it starts, so if the two differ, both are asked again until neither changes.

**Cost.** If the two differ and the volume's own disk is down, the command fails for lack of an answer.

**Test.** The trial `add-a-copy-of-a-disk`, which fails without the fix.

An independent tester added disks again, under other names, after restarts of their store and after a failover, and none was taken for a copy; with a store that had moved, the command failed after 66 seconds and blamed the new address, though it was the old one that was silent.
