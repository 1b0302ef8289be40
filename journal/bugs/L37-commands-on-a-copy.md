# L37: commands that were given a copy of a cluster's directory acted on the original

**How it showed.** An independent tester of the operator's tools found it. `shoal restart --dir COPY node-0` mounted the original inside the copy, and `rm` there deleted the original's file. `shoal evict --dir COPY` ended a mount of the original.

**Cause.** A copy has its original's addresses and keys until `shoal up` moves it, and only `up` looked for that.

**Fix.** `restart`, and every command that asks a cluster by `--dir`, refuse a directory that isn't the recorded one and in which nothing runs. They say to run `shoal up`.

**Test.** The trial `commands-on-a-copy`.

**Cost.** A directory that was moved or restored needs `up` before `restart`. The copy's `shoal.toml` names the original until then, and `--config` believes it.
