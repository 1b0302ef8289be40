# What the fixes of 0.2.0 cost

**The main job makes about 30% fewer files by mount, and 20 to 30% fewer under `shoal run`. By library it makes as many. Sync p99 by mount is about a quarter longer.**
This comes on top of [what the earlier fixes cost](bug-costs.md). All 36 runs had exit code 0, no wrong answer and a clean check.

## How it was measured

`96f414a` (before) and a later build (after) were run alternately on an idle 32-core machine, three times each, with no warm-up. This was done twice, with `417a7263` and then with `5cf5642e`, which has a few more fixes.
Each comparison had a fresh virtual machine on a shared host: AMD EPYC, 125 GiB, Linux 6.18, ext4, Rust 1.95.0. Both builds were made alike, without the release's link-time optimisation. As root, with Debian's `iproute2` and `fuse3`:

    CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked
    for via in mount preload library; do
        tests/isolated 150 bash -c 'exec "$0" bench ingest --dir "$(mktemp -d)/d" --nodes 240 --secs 20 --json --via "$1"' "$PWD/target/release/shoal" $via
    done

Each run had a new volume and no pacing. The tables have every run, in order. A ratio is of the medians, after over before, and is bold where the two ranges don't overlap.

## `96f414a` against `5cf5642e`

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | mount | 30,386; 27,136; 27,943 | 21,645; 18,636; 19,268 | **0.69** |
| | `shoal run` | 81,072; 72,139; 72,151 | 58,372; 52,373; 57,748 | **0.80** |
| | library | 486,989; 725,875; 633,936 | 682,422; 637,342; 673,422 | 1.06 |
| Search p99, ms | mount | 188; 151; 101 | 128; 151; 134 | 0.89 |
| | `shoal run` | 257; 167; 146 | 133; 137; 216 | 0.82 |
| | library | 739; 393; 439 | 382; 411; 437 | 0.94 |
| Sync p99, ms | mount | 61; 65; 62 | 75; 85; 74 | **1.22** |
| | `shoal run` | 119; 97; 94 | 79; 87; 87 | **0.90** |
| | library | 1,465; 1,111; 704 | 1,108; 690; 795 | 0.72 |

## `96f414a` against `417a7263`

| | By | Before | After | Ratio |
|---|---|---|---|---|
| Files a second | mount | 33,777; 37,332; 37,873 | 24,274; 25,341; 26,734 | **0.68** |
| | `shoal run` | 92,745; 102,288; 105,074 | 69,829; 70,714; 75,339 | **0.69** |
| | library | 537,929; 875,660; 906,584 | 752,227; 869,274; 913,877 | 0.99 |
| Search p99, ms | mount | 170; 87; 83 | 111; 115; 100 | 1.27 |
| | `shoal run` | 247; 112; 100 | 118; 117; 110 | 1.05 |
| | library | 837; 426; 445 | 1,034; 364; 404 | 0.91 |
| Sync p99, ms | mount | 54; 52; 53 | 67; 65; 67 | **1.27** |
| | `shoal run` | 108; 65; 67 | 69; 66; 66 | 0.98 |
| | library | 1,242; 810; 679 | 1,708; 696; 652 | 0.86 |

## How to read them

- Compare only within a table. The same earlier build made a quarter fewer files by mount on one machine than on the other, so 0.80 against 0.69 doesn't show that the last fixes gained anything.
- The first run on each machine was the earlier build's, and had its worst searches. So the ratios may understate the cost. The shorter syncs under `shoal run` come with fewer files in each, so don't count them as a gain.
- **No run of the later builds kept search p99 under the job's 100 ms.** The best was 100.3. Three of the earlier build's 18 did. By library no run of any build kept sync p99 under 250 ms. These runs are unpaced, so they don't say at what rate the limits are kept.
- Users' mounts and separate machines weren't timed.

## Where the time may go

Nothing was profiled, so we don't know each fix's share. The library lost nothing, which points to the mount's code. Two fixes are known to add work there:

- [N5](../bugs/N5-times-of-a-busy-directory.md): a check of a busy directory's permissions reads the caller's system call from `/proc`, on another thread. Its own measurement showed a loss of about this size, with four nodes in one directory. But only 5% of this job's files go into directories that all nodes write.
- [The hidden mount](../decisions/pages-on-a-hidden-mount.md): each `open` takes one more round trip, which cost one caller 10 to 45 µs. That entry has an untried way to spare files that are only written.
