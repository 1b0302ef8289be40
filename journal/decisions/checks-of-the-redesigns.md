# What independent checks found in the hidden mount and the witnesses

Both redesigns passed their authors' tests, and the whole suite but for one scenario, while they had the faults below. Each was found within a quarter of an hour, by ordinary programs with no injected fault.
The tests of alternate slices had checked their bytes only at the end, and one trial of copies had been rewritten to allow just the loss that it was there to catch.

| Design | Finding | Outcome |
|---|---|---|
| Hidden mount | A `pwrite` or a punch was undone beside stores on two nodes, in 4 of 10 runs | Mended: `write-after-a-store` |
| | A `read` into a mapping undid a later store (4 of 6), or a load after it was stale (3 of 3) | Mended: `store-after-a-read`, `load-after-a-read`. L600 and K6 are what is left |
| | `MADV_REMOVE`, a `read` and a `pwrite` deadlocked on one node | Mended: `remove-beside-a-read`. A wider mix of calls then showed a second deadlock in 4 of 64 runs, whose wait is now bounded: 0 of 42 |
| | Descriptors have no bound | Open: [H600](../bugs/H600-descriptors-of-mapped-files.md) |
| | A mapped page just below offset 2⁶³ can't be read, since a twin is 2⁶² bytes long | Left |
| Witnesses | A copy of a first disk of format 7 overwrote its original's added disk | Mended: such a volume needs a claim or its disks' names. So N13's script needs that one step for format 7 |
| | An old disk of format 8 drew advice to claim it as the latest | Mended |
| | A server that had stopped cleanly stayed on the roster for ten seconds | Mended |
| | The status doesn't say that a server has exited over an old added disk | Open: H601 |

**Found sound.** 53,000 random calls against a model, on one and two nodes; SQLite's WAL; locks that a mapping keeps; a full volume. Volumes of formats 7, 8 and 9, stopped cleanly and killed under load, compared file by file.
About twenty kills of every process, with no claim and no loss. **Not tried:** a fence beside mappings, memory pressure, kernels before 7.3, and witnesses on Ceph. The mended builds have not had a second attempt.

**Tests that had become weaker,** and were made strict again: `copy-of-format-7`, `backups-a-moment-apart`, two trials of format 8, the trials of clearings, and the scenario `stores_to_small_files_on_a_full_volume…`.
That one's files had shrunk from 4,000 bytes to 1,000 with the new bound on inline data. It then stored too little to use up the room for metadata, and failed the first full run with 3 refusals where it demands 5.
It now has four times the files, and the lease for them, and so stores as many bytes as before. Five trials that need an earlier release's build still run only in the soak.

**N5 added a look at callers** (`fuse/passers.rs`), against the aim of having fewer. No answer depends on it, only speed. It should go when directories' attributes are cached.
