# T602: ten tests stood still together, and three left a node behind

**How it showed.** In one full run, the ten tests then running that use `mount_that_sees_nobody` stood still for three minutes, and three ran out of time. Each of those left a node that was still running an hour later. No stack was kept.

**Wrong guesses.** They all copy the mount table, and so keep other tests' mounts alive. And their node is the first process of a namespace, whose exit waits for all the others. Neither showed in a run of 70 tests, eleven at a time on four cores.

**The standstill, most likely.** That helper was the only code in these tests to call `pgrep`, which reads the command line of every process on the machine, even with only `-P`. That takes the process's `mmap_lock`.
A process that calls `mmap` on a file, one of whose pages waits for a paused node, holds that lock until the node goes on (`fuse_file_mmap`, `invalidate_inode_pages2_range`). Beside one such process `pgrep -P 1` hung until it was killed.
Many tests pause nodes. Which process did it in that run is unknown. The helper now reads its child's number from `/proc/PID/task/PID/children`, and each test has process numbers of its own.

**The nodes that were left: a true hang.** At its time limit a test's cluster is taken down, and a moment later its own node gets SIGTERM. Leaving ends with a call to the leader, which had no limit.
So any node that was stopped or unmounted after its cluster had gone ran for ever, though it had nothing to save. By hand, it was still running after 75 s.

| Option | |
|---|---|
| Exit at once if all is saved | After each short outage, others would wait out a lease for its locks |
| Put the limit in `Node::leave` | It would serve programs that link the library too. But they can drop the call, and the simulation takes a node that has left for one that its leader has closed |
| **Chosen:** the mount waits `absence_timeout` once all is saved | By then a leader would have fenced it anyway. To the cluster it is a node that was killed with nothing unsaved |

A node with unsaved changes still waits without limit, and so still exits with 0 only if it has committed all.

**Test.** The trial `stop-without-a-cluster`, which fails without the fix.
