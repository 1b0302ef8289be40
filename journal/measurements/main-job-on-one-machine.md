# The main job on one machine, `96f414a` against `96970923`

`96970923` makes 1.39 times the files by mount and 3.59 times under `shoal run`. By library its median is 12% lower, though the ranges overlap, and its searches and syncs are about four times faster at p99.
**No way of writing meets the whole target here.** The library has the rate, and two runs of three kept search p99 under 100 ms, but every sync p99 was over 250 ms.
Under `shoal run`, with 3.6 times the load, search p99 rose from 143 to 200 ms, and sync p99 from 83 to 168.

All 18 runs had exit code 0, no wrong answer, no failover, no dead process and a clean check.

## How it was measured

Two release builds were run alternately, three times each, with no warm-up, on a virtual machine that ran nothing else: 32 cores of AMD EPYC, Linux 6.18, ext4. As root:

    cargo build --release --locked
    tests/isolated 150 bash -c 'exec "$0" bench ingest --dir "$(mktemp -d)/d" --nodes 240 --json "$@"' "$PWD/target/release/shoal" --secs 20 --via mount

Each turn went on to `--via preload`, which is `shoal run`, and `--via library`. Each run had a new volume, and each build ran its own `shoal bench`.

**The host was shared, and not quiet.** In each turn of about 90 s the virtual cores waited for it 62, 21 and 41 s in all (before), and 23, 61 and 11 s (after). Each build's worst run by library and under `shoal run` came in its turn with the most waiting.

## Every run

A ratio is of the medians, after over before, and is bold where the two ranges don't overlap.

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | mount | 29,640; 32,571; 29,463 | 41,806; 36,288; 41,228 | **1.39** |
| | `shoal run` | 74,111; 79,208; 82,429 | 285,671; 256,710; 284,013 | **3.59** |
| | library | 524,380; 685,293; 706,452 | 606,049; 592,520; 701,867 | 0.88 |
| Search p50, ms | mount | 36.0; 32.9; 35.4 | 17.6; 19.7; 17.6 | **0.50** |
| | `shoal run` | 41.7; 41.0; 38.2 | 50.7; 58.3; 53.0 | **1.29** |
| | library | 54.6; 100; 93.5 | 19.8; 19.1; 16.7 | **0.20** |
| Search p99, ms | mount | 119; 101; 210 | 61.6; 139; 54.3 | 0.52 |
| | `shoal run` | 319; 143; 139 | 200; 210; 198 | 1.40 |
| | library | 624; 391; 400 | 113; 91.8; 89.9 | **0.23** |
| Sync p99, ms | mount | 75.2; 57.9; 124 | 40.2; 170; 41.8 | 0.56 |
| | `shoal run` | 171; 81.7; 82.8 | 168; 174; 140 | 2.03 |
| | library | 1,742; 685; 1,183 | 358; 317; 286 | **0.27** |
| Longest merge lag, s | mount | 3.20; 3.26; 3.18 | 3.16; 3.40; 3.27 | 1.02 |
| | `shoal run` | 3.17; 3.23; 3.17 | 3.30; 3.27; 3.28 | **1.03** |
| | library | 12.9; 3.57; 4.63 | 3.56; 3.43; 3.36 | **0.74** |
| Largest server, MiB | mount | 356; 391; 394 | 502; 454; 509 | **1.28** |
| | `shoal run` | 574; 599; 590 | 967; 904; 964 | **1.63** |
| | library | 2,832; 1,602; 1,662 | 1,609; 1,579; 1,638 | 0.97 |
| Files a second, last quarter | mount | 30,919; 35,202; 33,113 | 46,132; 43,242; 44,918 | **1.36** |
| | `shoal run` | 88,070; 88,636; 92,485 | 329,816; 302,936; 354,182 | **3.72** |
| | library | 432,696; 739,544; 759,124 | 637,816; 722,569; 827,342 | 0.98 |

[The last such comparison](main-job-with-roles.md), of `69dbec90`, had ratios of 1.35, 1.70 and 1.12 for files a second. So only `shoal run` has clearly gained since.
Paced runs, long runs and single changes weren't timed here.
