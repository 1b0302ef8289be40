# The main job, with roles for the servers

**No target for files a second is met on one machine.** Against `96f414a`, `69dbec90` makes 1.35 times the files by mount and 1.70 times under `shoal run`. By library it shows no clear gain in files, but unpaced searches are about five times faster at p50 and seven at p99. Paced, it was worse than `96f414a` on a busy host, for a reason that isn't known. By mount, `83010fdb` still makes fewer files than the baseline.
All 52 runs had exit code 0, no wrong answer and a clean check.

## How it was measured

Two builds were run alternately on a 32-core machine that ran nothing else, three times each, with no warm-up. Each comparison had a fresh virtual machine on a shared host: AMD EPYC, Linux 6.18, ext4. As root:

    cargo build --release --locked
    tests/isolated 150 bash -c 'exec "$0" bench ingest --dir "$(mktemp -d)/d" --nodes 240 --json "$@"' "$PWD/target/release/shoal" --secs 20 --via mount

"Without LTO" adds `CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`. `shoal run` is `--via preload`, and "paced" is `--via library --rate 400000`. Each run had a new volume, and each build ran its own `shoal bench`. The tables have every run, in order. A ratio is of the medians, after over before, and is bold where the two ranges don't overlap. Compare only within a section.

## `96f414a` against `69dbec90`, release builds, 20 s

**The host was busy.** In each turn of about two minutes the virtual cores waited for it 419, 123 and 9 s in all (before), and 90, 54 and 83 s (after; the last turn includes the five-minute run). On a quiet host that is 1 to 3 s. The first runs of `96f414a` by mount and under `shoal run` are plainly spoiled, but aren't the medians.

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | mount | 10,738; 34,368; 33,587 | 45,275; 45,487; 41,168 | **1.35** |
| | `shoal run` | 24,294; 96,695; 98,387 | 156,156; 167,748; 164,478 | **1.70** |
| | library | 440,850; 611,140; 769,852 | 668,842; 683,432; 730,777 | 1.12 |
| | paced | 389,595; 388,296; 389,600 | 389,446; 376,870; 388,094 | 1.00 |
| Search p50, ms | mount | 668; 29.9; 31.4 | 16.3; 16.7; 17.1 | **0.53** |
| | `shoal run` | 310; 32.9; 32 | 43.6; 39.6; 40.6 | 1.23 |
| | library | 77.5; 106; 81.4 | 18.3; 17.1; 17.1 | **0.21** |
| | paced | 10.1; 48.4; 8.74 | 13.3; 13.7; 13.6 | 1.35 |
| Search p99, ms | mount | 7,680; 102; 102 | 56.4; 55.6; 192 | 0.55 |
| | `shoal run` | 2,480; 130; 106 | 182; 145; 130 | 1.12 |
| | library | 754; 1,037; 687 | 110; 101; 86.9 | **0.13** |
| | paced | 109; 536; 59.5 | 92.6; 391; 558 | 3.59 |
| Sync p99, ms | mount | 5,358; 55.2; 56.4 | 38.3; 46.7; 106 | 0.83 |
| | `shoal run` | 2,078; 70.9; 68.9 | 124; 101; 106 | 1.50 |
| | library | 1,315; 1,883; 1,497 | 562; 1,096; 359 | **0.38** |
| | paced | 161; 974; 132 | 316; 1,134; 1,299 | 7.04 |
| Longest merge lag, s | mount | 3.29; 3.21; 3.18 | 3.31; 3.3; 3.21 | 1.03 |
| | `shoal run` | 3.39; 3.17; 3.17 | 3.34; 3.24; 3.28 | 1.03 |
| | library | 11.2; 4.72; 7.28 | 4.94; 4.55; 3.83 | 0.62 |
| | paced | 3.65; 4.03; 3.67 | 3.61; 4.05; 3.7 | 1.01 |
| Largest server, MiB | mount | 254; 413; 406 | 510; 525; 448 | **1.26** |
| | `shoal run` | 326; 634; 631 | 681; 686; 722 | **1.09** |
| | library | 2,273; 1,579; 2,178 | 1,605; 1,770; 1,737 | 0.80 |
| | paced | 1,202; 1,436; 1,208 | 1,295; 1,304; 1,287 | 1.07 |
| Files a second, last quarter | mount | 25,236; 37,687; 37,259 | 47,707; 49,917; 47,661 | **1.28** |
| | `shoal run` | 27,770; 107,987; 115,282 | 177,394; 198,750; 188,545 | **1.75** |
| | library | 472,082; 498,440; 703,924 | 734,084; 686,857; 827,388 | 1.47 |
| | paced | 399,862; 437,078; 399,508 | 400,373; 432,476; 404,602 | 1.01 |

**The paced runs are unexplained.** `69dbec90` broke the limit on syncs in all three, and that on searches in two. In each, one quarter fell 60,000 to 80,000 files a second short, and the next caught up. `96f414a` had one such run, in a turn with much waiting. Search p50 was steadily 13 to 14 ms, against 9 and 10 in the two good runs of `96f414a`, and the servers took 127 to 130 s of processor time, against 98 and 104. The stalls didn't come back [on a quiet host](#83010fdb-alone), but those runs were shorter, without LTO, and of a later commit, which has `4197d65d` (locks move only for the busiest directories). So neither the host nor a regression is ruled out. The same pair on a quiet host would settle it.

### Five minutes under `shoal run`

`69dbec90` alone, once, with `--via preload --rate 400000 --secs 300`. It made 208,717 files a second: 205,100, 209,847, 210,176 and 209,743 by quarter. Search p50 was 35.1 ms and p99 141 ms, and sync p99 211 ms. The backlog was flat, with longest merge lags of 3.26, 3.70, 3.42 and 3.76 s. The largest server held 1,869 MiB.

The cores were 98% busy: 4,404 s in the nodes, 2,477 in the benchmark's own processes, 1,858 in the servers and 699 in the stores. That is 151 µs a file, where 400,000 a second on 32 cores allows 80.

## The baseline, `0c03e92`, against `83010fdb`, without LTO, 15 s

The host was quiet: under 3 s of waiting in each turn. The baseline ran with `--set pool_bytes=64GiB`, which [it needs](performance.md#against-the-baseline). It had one failover in every run and made almost nothing in its first quarter, so **the whole-run figures flatter `83010fdb`**, which had none. The last quarter is the fairer measure of files a second.

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | mount | 43,342; 48,181; 45,690 | 39,064; 40,970; 41,279 | **0.90** |
| | library | 134,006; 131,495; 136,305 | 605,050; 652,385; 645,341 | **4.82** |
| Search p50, ms | mount | 66.2; 44.4; 44.5 | 17.6; 17.1; 17.2 | **0.39** |
| | library | 172; 161; 154 | 16.5; 16.4; 17.5 | **0.10** |
| Search p99, ms | mount | 1,820; 1,780; 2,501 | 64.3; 53.4; 56.6 | **0.03** |
| | library | 1,801; 2,081; 1,569 | 83.6; 83.8; 90.6 | **0.05** |
| Sync p99, ms | mount | 669; 822; 826 | 37.2; 30.3; 30.5 | **0.04** |
| | library | 471; 366; 313 | 901; 248; 248 | 0.68 |
| Longest merge lag, s | mount | 2.28; 2.4; 2.37 | 3.26; 3.01; 3.22 | **1.36** |
| | library | 3.95; 4.08; 3.45 | 4.11; 3.36; 3.4 | 0.86 |
| Largest server, MiB | mount | 340; 371; 339 | 381; 355; 386 | 1.12 |
| | library | 716; 773; 650 | 1,538; 1,556; 1,543 | **2.16** |
| Files a second, last quarter | mount | 60,468; 70,042; 70,227 | 43,491; 45,582; 45,279 | **0.65** |
| | library | 186,976; 194,461; 196,326 | 640,355; 798,686; 793,205 | **4.08** |

### `83010fdb` alone

In the same turns:

| | `shoal run`, `--random-names --full-paths` | Paced | 1,000 library nodes |
|---|---|---|---|
| Files a second | 104,677; 97,798; 101,404 | 386,264; 386,261; 386,269 | 299,902; 285,914; 317,082 |
| Search p50, ms | 39.9; 42.1; 41.5 | 5.73; 7.14; 6.16 | 70.9; 65.3; 63.8 |
| Search p99, ms | 135; 136; 137 | 55.7; 55.1; 43.4 | 412; 448; 457 |
| Sync p99, ms | 93.1; 95; 90.6 | 132; 155; 141 | 1,627; 1,601; 1,642 |
| Longest merge lag, s | 3.14; 3.19; 3.13 | 3.3; 3.22; 3.4 | 4.33; 3.51; 4.19 |
| Largest server, MiB | 650; 649; 646 | 1,201; 1,230; 1,179 | 1,133; 1,141; 1,633 |
| Files a second, last quarter | 127,599; 120,192; 118,948 | 400,533; 399,804; 401,171 | 302,820; 241,863; 372,953 |

## Single changes

`47220d6d`, a standby answers a short search whole, against its parent `0d282ad9`, without LTO or debug information, for 15 s. **These runs show nothing about the change.** The host was overloaded: the cores waited 141 to 254 s in each run of 23 s, and neither build came near the rate offered.

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | paced | 90,664; 115,060; 15,429 | 85,191; 113,639; 86,674 | 0.96 |
| Search p50, ms | paced | 92.9; 79.7; 211 | 78.5; 56.8; 71.3 | 0.77 |
| Search p99, ms | paced | 485; 440; 1,180 | 688; 419; 453 | 0.93 |
| Sync p99, ms | paced | 1,789; 1,355; 3,850 | 1,852; 1,620; 1,654 | 0.92 |
| Longest merge lag, s | paced | 4.39; 3.71; 2.1 | 3.57; 4.21; 3.76 | 1.01 |

`2d7b960c`, which keeps totals by user, wasn't timed. Whether it costs under 2% is still open.

## Against the targets

Medians, from the sections above.

| | Target | Measured |
|---|---|---|
| Mount | 2.5 times `96f414a` | 1.35 times |
| `shoal run`, five minutes | 400,000 a second, search p99 under 100 ms | 208,717 and 141 ms, in one run |
| `shoal run`, random names and full paths | 80% of the usual rate | 101,404 a second. The usual names weren't run on that machine |
| Library | 1,200,000 a second within the job's limits | 683,432, with search p99 101 ms and sync p99 562 ms. On the quiet host, 645,341, and two of three runs just kept the limits |
| Paced, search p99 | 20 ms | 55 ms on the quiet host, and 391 on the busy one |
| 1,000 library nodes | 85% of 240 | 46% |

1,000 nodes once made 78% of what 240 did. No earlier build was run beside these, so whether they have slowed isn't known. Emulated networks, aged volumes and separate machines weren't timed here.

## The paced runs again, on a quiet host

`96f414a` against `35289b35`, by library at 400,000 files a second, for 20 s, without link-time optimisation. The virtual cores waited under a second in each run. No answer was wrong, and the checks were clean.

| | Before | After |
|---|---|---|
| Sync p99, ms | 1,042; 150; 170 | 160; 161; 146 |
| Search p50, ms | 19; 10; 10 | 6; 7; 6 |
| Search p99, ms | 226; 104; 96 | 42; 51; 56 |

So the long syncs of the first comparison were probably its host's.
