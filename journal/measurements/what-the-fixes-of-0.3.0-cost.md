# The main job on one machine, `0600fe7b` against `8380c8e1`

The fixes cost the main job no throughput here, and its searches are faster. Reads under `shoal run` have a longer tail, and a node takes about 85 MiB where it took 57.
All 12 runs had no wrong answer, no failover and a clean check. Plain mounts weren't measured.

Two release builds without link-time optimisation ran alternately, three times each, with no warm-up, on a virtual machine of 32 cores that ran nothing else. As root:

    shoal bench ingest --dir D --nodes 240 --secs 10 --via preload      # and library

| Writers | Build | Files at the end, millions | Search p99, ms | Read p99, ms | Longest sync, ms |
|---|---|---|---|---|---|
| `shoal run` | `0600fe7b` | 1.72, 2.15, 2.24 | 331, 205, 208 | 532, 461, 433 | 371, 268, 220 |
| | `8380c8e1` | 2.27, 2.47, 2.69 | 104, 91, 90 | 1,018, 849, 582 | 1,070, 204, 296 |
| Library | `0600fe7b` | 4.50, 5.04, 5.05 | 81, 87, 88 | 300, 292, 392 | 532, 450, 498 |
| | `8380c8e1` | 5.50, 5.67, 6.03 | 67, 64, 73 | 293, 282, 263 | 225, 231, 332 |

**A wrong guess.** We expected [the loss of real-time priority](../bugs/H662-real-time-thread-spins.md) to slow searches. No change was measured by itself, so we don't know which one sped them up. The runs are short.

## Again, against `d3c2cd8f`

By the same method, with `--via mount` too. All 18 runs exited with 0, which takes right answers and a clean check.
A mount's median sync takes 32 ms where it took 11, and `shoal run` makes 5% fewer files. Since the runs above, the leader has begun to flush its note before it acknowledges a batch (D30). That is the likely cause, but it wasn't measured by itself.

| Writers | Build | Thousands of files a second | Sync p50, ms | Search p99, ms | Read p99, ms |
|---|---|---|---|---|---|
| Mounts | `0600fe7b` | 34, 39, 39 | 14, 11, 11 | 119, 58, 56 | 138, 155, 125 |
| | `d3c2cd8f` | 42, 45, 46 | 34, 32, 32 | 89, 87, 76 | 218, 208, 185 |
| `shoal run` | `0600fe7b` | 198, 242, 249 | 50, 30, 33 | 297, 168, 167 | 765, 418, 387 |
| | `d3c2cd8f` | 186, 232, 231 | 65, 57, 57 | 153, 122, 126 | 693, 550, 676 |
| Library | `0600fe7b` | 460, 563, 560 | 71, 63, 69 | 158, 70, 100 | 352, 324, 147 |
| | `d3c2cd8f` | 568, 618, 659 | 50, 47, 47 | 60, 65, 58 | 640, 237, 319 |

## Again, against `261d3b1c`

By the same method. This build has the locks on places that order searches (F201), syncs that collect all mappings (F150) and the journal of open files (H623). All 18 runs had right answers and a clean check.
A mount's median sync takes 38 ms where it took 13, and `shoal run` makes 9% fewer files, by the medians. The third run by library had 130 s of waiting for the host's processors, where the others had under 7.

| Writers | Build | Thousands of files a second | Sync p50, ms | Search p99, ms | Read p99, ms |
|---|---|---|---|---|---|
| Mounts | `0600fe7b` | 34, 36, 34 | 14, 12, 13 | 109, 60, 67 | 174, 127, 163 |
| | `261d3b1c` | 38, 38, 41 | 39, 38, 34 | 81, 96, 70 | 242, 206, 209 |
| `shoal run` | `0600fe7b` | 187, 227, 215 | 57, 35, 34 | 289, 203, 180 | 626, 387, 460 |
| | `261d3b1c` | 195, 193, 202 | 52, 52, 50 | 91, 97, 96 | 699, 757, 521 |
| Library | `0600fe7b` | 512, 515, 515 | 65, 63, 64 | 95, 96, 79 | 227, 207, 176 |
| | `261d3b1c` | 579, 595, 291 | 49, 47, 141 | 71, 55, 119 | 316, 279, 790 |
