# 150: a final invalidation, as the warden is stopped

**The problem.** A machine that is suspended looks to the leader like one without power, so its locks pass on. Its kernel keeps its mapped pages, and on waking a program can read them before the warden has run.
[W23](../bugs/W23-no-time-limits.md#what-is-the-platforms) found no remedy, since a stopped process does nothing. That guess was wrong: a thread stops only on its way back to user space, and `io_submit` goes on with its list after one entry has been interrupted.

**What was built** (`fuse/warden/final_invalidation.rs`). A thread sleeps in `io_submit` on a read of an `eventfd`, which is followed by one invalidation for each inode that has clean pages.

| Option | Verdict |
|---|---|
| The thread in the node | It would also cover pages that are given after the warden has stopped. But every brief stop of a node would drop all its pages, and one that met a page being read would wait unkillably for its own process |
| **In the warden** | Built. That already knows which inodes have pages. A suspension and a frozen control group stop both processes within moments |
| The node gives no pages while the warden's thread isn't asleep | Not built. A warden that is stopped alone would then hang every fault on a healthy node |
| A timer in place of the `eventfd`, as in the prototype | Not needed. A warden that runs sweeps by itself, and goes round locked pages |
| One list of 256 slots, as in the prototype | Too few for 1,792 files, and too many for 240 mounts on one machine, since `fs.aio-max-nr` is 65,536 for all. Lists are added as needed, from 16 slots to 512 |
| Pages that could be stored to, too | No. A dirty one waits for a write-back, which the stopped node can't answer, and would hold up every slot after it |

**What it mends.** A page that was loaded a moment before the stop is dropped (`suspended-with-many-mappings-and-cut-off`).

**We first took K7's own two trials for mended, and that was wrong.** We had added a pause of 0.2 s to them. [A check of the tests](171-check-of-the-tests-that-changed.md) took it out, and `suspended-and-cut-off` and `mapping-with-no-guard` then each failed 9 runs of 12, on a crowded machine.
The node gives a file's first page before the warden has armed a call for it. To close that, the first fault of each file would have to wait for the warden. That hasn't been tried, and both trials are expected to fail again.

**What is left** of K7, with a trial for each of the first two:

- `SIGKILL` with no stop before it. Linux 7.3's `io_submit` then gives its list up (`mapping-killed-with-no-guard`).
- Files that are open with `O_RDWR` (`suspended-writer-cut-off`).
- By reading: ends of open files and ACLs; pages given after the warden has stopped; slots behind a page that is being read; a virtual machine that its host pauses, which sends no signal.

No real suspension was tried, only `SIGSTOP`. By reading, a list that waits at a page whose read the frozen node can't answer makes the suspension fail after 20 s, as a program that waits in a FUSE request can already.

**Cost.** Nothing for a mount that has no pages. Otherwise a sleeping thread and 17 AIO events for the first 16 files, and exiting waits for the kernel to free them. A fault takes the node's mutex once more, and the warden gets one more order for each file that is mapped for writing.
