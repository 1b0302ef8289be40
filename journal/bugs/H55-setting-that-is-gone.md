# H55: a cluster's directory that named `kernel_cache_time` couldn't be used

**How it showed.** An independent tester of the operator's tools found it. An earlier build had made the directory with `--set kernel_cache_time=...`. `ps`, `down`, `up` and `check` all failed until `cluster.toml` was edited by hand.

**Cause.** The fix of W7 removed that setting, and every command checks the settings in that file.

**Fix.** It is dropped when the file is read (`cluster/manifest.rs`). On a command line, or in a configuration that somebody wrote, it is still refused.

**Test.** The trial `setting-that-is-gone`.

**Cost.** None. `restart`, and commands that are given the directory's `shoal.toml`, need one `shoal up` first, which writes that file anew.
