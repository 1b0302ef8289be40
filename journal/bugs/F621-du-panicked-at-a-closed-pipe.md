# F621: `shoal du` panicked if standard error was a closed pipe

**Found by** a review of the code.

**Cause.** Its remark on directories that it had left out used `eprintln!`, which panics if it can't write. The benchmarks used `println!`.

**Fix.** Clippy now refuses both macros in the crates of the commands, whose own `say` and `print` drop the text.

**Test.** `du-with-a-closed-pipe-for-errors`.
