# F146: a denied lookup in a snapshot unmounted root's cover (partly open)

**Found by** an independent test of [F408's fix](F408-snapshots-ignore-masks.md), on Linux 6.1. It doesn't show on 7.3.

**How it showed.** Root covered a directory of a snapshot with a tmpfs. A user in a sandbox was denied the directory above. The tmpfs was then gone for everybody.

**Cause.** That kernel drops a name, with the mounts beneath it, after any error from its lookup but `EINTR` and `ENOMEM`.

**Fix.** If the node's own table has a mount in a snapshot beyond that name, the denial is `ENOMEM`. Programs would repeat `EINTR` for ever.

**What is left.** A mount in another namespace still goes, and `getcwd` fails beneath the dropped name.

**An attempt that failed** ([the patch](../patches/F146-guarded-directories.patch)). The lookup of a hidden directory succeeded, and the directory was *guarded*: the kernel could no longer keep its attributes, and the request for them that comes with each check of permissions was denied. Lookups in it, listings and searches checked the guard too.
With it both trials of Linux 6.1 passed. But `moving-mask-holds-in-a-snapshot` then reached the masked file in 2 runs of 7 (3 tries of 789, and 1 of 218). Without the patch it did in none of 12, run beside six of those. The cause wasn't found. One guess was that the patch only lets the trial make more tries. But 0.3.0 then passed 42 more runs, with 5,151 tries, so the patch is most likely at fault. A leak on every kernel is worse than the bug, so the patch was left out.
It has two more faults. `statx` with `AT_STATX_DONT_SYNC` shows what the lookup told the kernel, so files can't be guarded, and a cover on a file still goes. And a guarded directory can be opened with `O_PATH`.

Reading the code showed another way to the same drop: a caller whose masks can't be read always gets `EACCES`, even beside a mount in the node's own namespace. The next thing to try is reading the tables of all namespaces at each denial.

**Tests.** `refused-lookup-unmounts-a-mask-in-a-snapshot`, in a guest with Linux 6.1. `refused-lookup-unmounts-a-foreign-mask-in-a-snapshot` is expected to fail.

**Cost.** Each such denial reads the table of mounts. Beside such a mount its error number misleads.
