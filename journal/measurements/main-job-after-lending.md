# The main job after lending

**By mount, `85007852` wins back [what the fixes of 0.2.0 cost](cost-of-0.2.0.md), and halves search p99. Under `shoal run` it makes only half as many files as `96f414a`, though `a424bda1` by itself gained 2.8 times.** By library it makes as many files, and searches are faster. [`ffc97439`](#after-the-fix-for-rings) brings `shoal run` back level.
All 54 runs of the main job had exit code 0, no wrong answer and a clean check.

## How it was measured

Two builds were run alternately on a 32-core machine that ran nothing else, three times each, with no warm-up. Each comparison had a fresh virtual machine on a shared host: AMD EPYC, 125 GiB, Linux 6.18, ext4, Rust 1.95.0. As root:

    CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked
    tests/isolated 150 bash -c 'exec "$0" bench ingest --dir "$(mktemp -d)/d" --nodes 240 --json "$@"' "$PWD/target/release/shoal" --secs 20 --via mount
    tests/isolated 150 bash -c 'exec bench/tag-import.py "$(mktemp -d)/d" 500000'

`shoal run` is `--via preload`, and "paced" is `--via library --rate 400000`. Each run had a new volume. The tables have every run, in order. A ratio is of the medians shown, after over before, and is bold where the two ranges don't overlap. Compare only within a table.

## `96f414a` against `85007852`, 20 s

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | mount | 27,805; 30,292; 29,686 | 28,476; 30,723; 29,143 | 0.98 |
| | `shoal run` | 78,044; 81,665; 79,156 | 38,648; 38,644; 40,557 | **0.49** |
| | library | 488,882; 742,631; 743,043 | 640,476; 728,165; 749,083 | 0.98 |
| | paced | 389,608; 389,459; 389,594 | 389,539; 389,639; 389,584 | 1.00 |
| Search p50, ms | mount | 37.5; 34.5; 33.1 | 19.2; 18.0; 19.0 | **0.55** |
| | `shoal run` | 52.2; 39.7; 41.8 | 8.7; 8.3; 8.5 | **0.20** |
| | library | 45.9; 99.4; 101.1 | 22.3; 20.2; 19.8 | **0.20** |
| | paced | 11.6; 9.0; 10.3 | 9.2; 9.0; 8.4 | 0.87 |
| Search p99, ms | mount | 179; 110; 94 | 56; 48; 49 | **0.45** |
| | `shoal run` | 311; 146; 154 | 331; 376; 301 | 2.15 |
| | library | 456; 377; 419 | 125; 177; 98 | **0.30** |
| | paced | 103; 81; 94 | 46; 52; 45 | **0.49** |
| Sync p99, ms | mount | 63; 58; 58 | 64; 60; 62 | 1.07 |
| | `shoal run` | 130; 76; 77 | 297; 300; 270 | **3.86** |
| | library | 1,374; 664; 694 | 1,158; 791; 658 | 1.14 |
| | paced | 168; 159; 206 | 201; 190; 185 | 1.13 |
| Longest merge lag, s | mount | 3.35; 3.17; 3.09 | 3.21; 3.16; 3.25 | 1.01 |
| | `shoal run` | 3.46; 3.32; 3.15 | 3.16; 3.38; 3.16 | 0.95 |
| | library | 11.07; 3.38; 3.64 | 5.43; 4.35; 3.69 | 1.20 |
| | paced | 3.59; 3.33; 3.44 | 3.50; 3.34; 3.53 | 1.02 |

## `deab913e` against `85007852`, 15 s

The host was busy during the first two pairs: the virtual cores waited 26 to 80 s in all during each build's turn, against about 1 s in the third pair. That pair alone gives 1.25 times the files by mount, and 0.66 under `shoal run`.

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | mount | 18,069; 18,759; 23,905 | 24,695; 25,158; 29,903 | **1.34** |
| | `shoal run` | 43,245; 49,743; 58,613 | 33,029; 33,131; 38,710 | **0.67** |
| Search p50, ms | mount | 53.7; 47.6; 36.0 | 22.1; 22.3; 18.7 | **0.46** |
| | `shoal run` | 81.7; 48.9; 43.3 | 19.2; 15.8; 10.4 | **0.32** |
| Search p99, ms | mount | 266; 190; 126 | 64; 64; 52 | **0.34** |
| | `shoal run` | 347; 172; 146 | 401; 392; 375 | **2.28** |
| Sync p99, ms | mount | 98; 109; 67 | 76; 74; 63 | 0.76 |
| | `shoal run` | 164; 93; 79 | 386; 386; 315 | **4.15** |
| Longest merge lag, s | mount | 3.24; 3.01; 3.10 | 3.22; 3.29; 3.24 | 1.05 |
| | `shoal run` | 3.24; 3.10; 3.15 | 3.26; 3.29; 3.21 | 1.03 |

### `85007852` alone

With `--random-names --full-paths`, for 12 s, in the same turns:

| | Mount | `shoal run` |
|---|---|---|
| Files a second | 19,954; 17,778; 24,112 | 33,974; 33,130; 44,048 |
| Search p50, ms | 22.5; 26.5; 18.8 | 39.0; 41.5; 31.2 |
| Search p99, ms | 64; 143; 53 | 133; 133; 102 |
| Sync p99, ms | 76; 157; 55 | 144; 144; 100 |
| Longest merge lag, s | 3.19; 3.29; 3.20 | 3.11; 3.23; 3.06 |

`shoal tag import` of 500,000 files did 43,783; 47,371; 50,124 files a second in order, and 18,146; 19,203; 20,962 shuffled. Its checks passed each time.

## Single changes against their parent, `1b673998`, 15 s

`a424bda1`: `shoal run` makes files with no request and no walk.

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | `shoal run` | 49,526; 47,944; 57,404 | 127,768; 138,548; 139,832 | **2.80** |
| Search p50, ms | `shoal run` | 72.1; 49.2; 42.7 | 103.3; 83.1; 82.4 | **1.69** |
| Search p99, ms | `shoal run` | 383; 173; 137 | 516; 243; 286 | 1.65 |
| Sync p99, ms | `shoal run` | 102; 90; 75 | 263; 167; 169 | **1.88** |
| Longest merge lag, s | `shoal run` | 3.33; 3.26; 3.24 | 3.51; 3.18; 3.21 | 0.98 |

`c49a9efe`: a create that only writes gets no twin. These runs don't show a gain.

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | mount | 20,243; 19,297; 19,967 | 20,216; 20,792; 22,139 | 1.04 |
| Search p50, ms | mount | 44.5; 44.8; 43.4 | 44.7; 43.1; 41.6 | 0.97 |
| Search p99, ms | mount | 156; 147; 130 | 130; 150; 139 | 0.95 |
| Sync p99, ms | mount | 69; 71; 70 | 73; 73; 64 | 1.04 |
| Longest merge lag, s | mount | 3.05; 3.19; 2.96 | 3.17; 3.14; 3.01 | 1.03 |

`231758f4` and `c4bc5a07` weren't timed by themselves.

## Where `shoal run` loses

From the reports of the 15 s runs. The middle column is from another machine, where its parent made about as many files as `deab913e` did.

| | `deab913e` | `a424bda1` | `85007852` |
|---|---|---|---|
| A file in a node's own directory, mean ms | 8.8; 7.8; 6.6 | 1.0; 1.0; 1.0 | 2.1; 2.2; 1.7 |
| A file in a shared directory, mean ms | 32.5; 27.5; 23.1 | 33.9; 31.4; 31.5 | 194.9; 190.9; 172.9 |
| A change, mean ms | 39.5; 33.6; 28.0 | 72.7; 63.1; 62.2 | 208.2; 209.4; 158.9 |
| Servers' CPU, s | 41.6; 38.7; 39.7 | 66.8; 66.0; 66.5 | 115.8; 115.8; 118.2 |
| Lock requests for 1,000 files | 73; 69; 68 | 51; 51; 51 | 104; 104; 97 |

Files in shared directories, 5% of all, take about two thirds of the time of the writers' steps in `85007852`. The loss comes with something in `a424bda1..85007852`. Nothing was bisected or profiled. Untested guesses are the changes of priority (`9540e5a3`, `210273f7`), the busy directories' stamps (`f60cf6a3`, `231758f4`) and the loans (`061866da`, `4d81f104`).

## Against the job's limits

With the usual names, `85007852` kept search p99 under 100 ms and sync p99 under 250 ms in every run by mount and every paced run. Under `shoal run` it kept neither in any run. Unpaced by library it kept the search limit once and the sync limit never. With random names and full paths, two of three runs by mount kept the search limit, and none under `shoal run`.

The first run on each machine was the earlier build's and usually had its worst searches, which may flatter the later builds. Users' mounts and separate machines weren't timed.

## After the fix for rings

The loss was then [traced to the tally of stamps](../decisions/adding-up-stamps.md#rings-made-it-quadratic). `96f414a` against `ffc97439`, under `shoal run`, for 20 s, with no wrong answer and clean checks:

| | Before | After | Ratio |
|---|---|---|---|
| Files a second | 82,686; 84,151; 88,032 | 86,157; 88,579; 88,340 | 1.05 |
| Search p99, ms | 281; 124; 138 | 159; 147; 160 | 1.15 |
| Sync p99, ms | 124; 78; 77 | 176; 166; 168 | **2.15** |

That is still well short of what `a424bda1` made with no tally.
