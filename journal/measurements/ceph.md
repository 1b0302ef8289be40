# The main job on Ceph

One monitor, three BlueStore OSDs and three replicas, on loopback, with no authentication. The OSDs' files were **in memory**, so flushes cost nothing. Ceph, 16 mounts of an earlier build and the
writers shared an 8-core virtual machine that ran nothing else.

**Beside CephFS** (`ceph-fuse`, one MDS), on the same Ceph, run alternately. These are the main job's writers with no searches, in files a second. CephFS doesn't pay for its syncs: see [peers.md](peers.md).

    SECS=10 bench/ceph run bench/beside-cephfs

| | Three rounds |
|---|---|
| Shoal on RBD | 14,478, 13,768, 13,953 |
| CephFS | 449, 471, 475 |

**The whole main job**, for 20 s, run alternately. No answer was wrong, and every check was clean.

| | Files a second | Sync p99, ms | Search median, ms | Search p99, ms |
|---|---|---|---|---|
| The bundled store, in memory too, one copy | 24,783, 23,545, 24,373 | 48, 48, 48 | 8, 8, 8 | 31, 29, 37 |
| Ceph | 11,948, 12,281, 12,722 | 309, 351, 345 | 316, 257, 293 | 1,218, 1,866, 1,213 |
| Ceph, with an OSD killed after 5 s | 10,626, 11,838, 11,314 | 1,300, 1,269, 1,311 | 294, 229, 313 | 1,598, 1,446, 1,401 |

**Searches on Ceph miss their 100 ms.** Even offered only 5,000 files a second, one run had a median of 33 ms and a p99 of 216. A search makes many small reads in a few
rounds, and we suspect that they queue in the OSDs. We haven't profiled it. Nothing has been run on Ceph with more than 16 mounts, or on several machines.

## Faults

[The manual](../../docs/internals/witnesses.md#tests-on-ceph) has the command. On that build and a crowded machine, that run had 210 faults, 27 of them to Ceph's daemons. No answer was wrong, no synced change was lost, and the volume checked clean. The longest
time without a sync was 28 s, and the longest call took 38. [The journal](../decisions/060-fencing-on-ceph.md#the-first-runs) has earlier runs.
