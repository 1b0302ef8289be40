# T951: a stall of the store ended a busy machine's mount (narrowed)

**Found by** repeats of the gate's trials on crowded cores. `page-of-another-file-in-a-mapping` could not test in 2 runs of 5.

**How it showed.** Programs kept 16 MiB of mappings dirty, and the store stood still for 4 s. The node ran throughout, but its warden ended the mount, and the unsynced stores were lost. Release 0.2.0 came through 20 such stalls of 20.

**Cause.** With the store away no leader can give a respite, so the sweep has 5/16 of a lease. It waits for the node to answer each write-back.
The thread that takes those had nice 0, and the sweep's threads, which are in its scheduling group, have -20. In 0.4 s it ran for 10 ms, and waited for all the rest. The more the sweep lagged, the more threads it started.

**Fix.** That thread gets the priority of the node's others that pass on replies (`fuse/requests/hidden.rs`).

**Test.** `store-stall-ends-a-busy-mount`, with eight spinning processes for each core, and other tests on the same cores.

| | Mounts that were ended |
|---|---|
| Before | 4 in 8 stalls |
| With the fix | 2 in 50 |
| With nice -20 for that thread | 2 in 22, both at the same moment |

**What is left.** Some load is always too much for a second. The choice is then between the unsynced stores and stale pages, as in [F309](F309-pause-with-dirty-pages.md). So the trial is a `race`.

**Cost.** Page faults and write-backs get a larger share of a crowded core.
