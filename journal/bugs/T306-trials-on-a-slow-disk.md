# T306: five trials failed when the machine's disk was slow

**How it showed.** In one run of CI, `shoal up` didn't end in 30 s in three trials, `delete-under-a-hold` needed over a second for each deletion, and `append-beside-a-hidden-mapper` made 104 appends where it makes 400. The other trials of those minutes took two to six times as long as usual.

**Cause.** All the trials used the machine's one virtual disk, and their limits count on flushes of about a millisecond. That run's disk wasn't measured, so this is inferred:
- `shoal up` makes about 52 flushes, one after another. With 0.5 s added to each it takes 27 s. In 97 runs with a stall it always ended within 2.3 s of the stall's end, and 300 runs on starved cores took 3.4 s at most. No stall was tried on Ceph.
- `delete-under-a-hold` fails much as it did in CI if 0.3 s are added to each flush. It needs 1 s of its 40 otherwise, even on an overloaded machine.
- The same trials, side by side on a healthy disk and on overloaded cores, all passed. So their neighbours alone don't explain it.

**Fix.** The way of running them was wrong: a verdict depended on a disk that isn't under test. No trial's limits, workload or seed changed.
- [`tests/own-disk`](../../tests/own-disk) gives each trial, and each program of `cargo test`, a new ext4 on a loop device in memory. It made 1,239 writes with `fsync` a second, and the idle disk 1,378. It isn't a `tmpfs`, where a direct read pins no pages and the trials of L13 would prove nothing.
- Three trials that run the compiler on all cores now run apart.
- A new store also flushed directories on other file systems (H350).

**Is it as strict?** An independent check ran 119 trials, chosen as likeliest to depend on the disk, on builds that have their bugs. On each kind of disk 108 showed the bug, 107 showed it on both, and ten on neither. Many ran only once on each, and no trial of Ceph or of a starved core was among them. `checkpoint-without-room` (11 of 11 runs against 9), `first-direct-read-beside-a-recall` (8 of 8 against 7) and `unlink-among-many-reaps` (2 of 5 against none) stay on the machine's disk.
A second check read the tests of `cargo test` that use the disk, and found none weaker. They weren't run on builds with bugs. It measured a median flush of 0.35 ms, against 0.29 ms on the idle disk.

**Cost.** The machine had 20 GiB of memory in use at the most. A signal in the moment of setting up can leave a small loop device behind. Hardly any of them meets a slow flush by accident now; the simulation, and the tests that stall a store, still make slow flushes on purpose.
