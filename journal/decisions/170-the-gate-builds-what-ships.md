# The gate builds what ships, and only the package has whole-program optimisation

## The problem

An independent test followed the manual, and `import shoal` failed with `undefined symbol: __real_PyObject_GC_Track`. The gate had built the Python package only with `--profile dev`.
With link-time optimisation (LTO) nothing used that name any more, so the linker ignored its `--wrap`. The build script now also passes `--undefined` for each wrapped name.

The gate avoided the release profile because it took 14 minutes, mostly on one core. That was also the README's first command.

## The options

One commit (`23ed53b1`) was built three ways on a quiet 32-core AMD EPYC. Each build then ran `shoal bench ingest --nodes 240 --secs 12`, in turn, three times by each way in, on a volume in memory.
All 27 runs had no wrong answer and a clean check. The two builds with LTO were made at the same time, so their times are a little long.

| | No LTO, 16 units | Thin LTO, 16 units | Fat LTO, one unit |
|---|---|---|---|
| Build, s | 174 | 205 | 813 |
| Library, thousand files a second | 646; 699; 629 | 648; 696; 681 | 629; 667; 738 |
| `shoal run` | 206; 219; 213 | 216; 219; 210 | 212; 238; 236 |
| Mount | 45.2; 47.3; 45.0 | 45.5; 46.9; 47.7 | 49.9; 55.2; 54.7 |
| Library, µs of processor a file | 42; 39; 43 | 41; 39; 40 | 40; 38; 36 |
| `shoal run` | 139; 133; 136 | 134; 131; 136 | 133; 122; 123 |
| Mount | 701; 670; 705 | 696; 675; 665 | 634; 574; 579 |

- **We guessed that thin LTO would keep most of the gain. It keeps none that shows.** So the gain may come from the single unit, which gives more compact code. We didn't try one unit without LTO.
- Fat LTO makes 21% more files by mount at the median, and 11% more under `shoal run`. By library the ranges overlap. Its first turn was on a busier host.
- Two of fat LTO's three library runs had sync p99 over a second (1,102 and 1,406 ms), and one of thin's had 425. The other six had 115 to 185. That is the untraced stall at the library's peak, and we don't take it for the profile's.

## The choice

`release` has no LTO, and builds in under three minutes. The Debian package is built with the profile `dist`, which has fat LTO; Cargo reserves the name `package`.
The Python package uses `release`, since the library gains little.

The gate installs the Python package with a plain `pip install`, and all of its Python tests use that. `tests/shipped` builds the other two as tests in the queue, on cores of their own.
It runs the main job on each by all three ways, and follows the deployment guide with the real package.

We also considered building them at idle priority beside the tests, whose cores are idle for two thirds of the time. That would cost no time, but a test in a session of its own gets its own scheduling group, and the compiler would then compete with it as an equal.

## What it costs

- The gate takes about four minutes longer.
- A site that deploys `cargo build --release` loses up to a sixth of a mount's rate. The changelog names the command that keeps it.
- The Python tests run without Rust's debug assertions.
- No test builds the Python package with LTO, which is what showed the bug.

## Measured afterwards

The first whole run took 46 minutes, with other builds beside it: 8 to build, and 38 for the tests. The package's test took 1,609 s of those. So the gate is over its aim of 35 minutes.
The simulation's scenarios also took 2.5 times what `tests/times` says at the median, and some ten times. Whether that is the machine or 0.4.0's changes isn't known; run both builds' scenarios on one quiet machine to see.
