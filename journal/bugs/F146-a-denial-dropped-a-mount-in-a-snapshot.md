# F146: a denied lookup in a snapshot unmounted root's cover (partly open)

**Found by** an independent test of [F408's fix](F408-snapshots-ignore-masks.md), on Linux 6.1. It doesn't show on 7.3.

**How it showed.** Root covered a directory of a snapshot with a tmpfs. A user in a sandbox was denied the directory above. The tmpfs was then gone for everybody.

**Cause.** That kernel drops a name, with the mounts beneath it, after any error from its lookup but `EINTR` and `ENOMEM`.

**Fix.** If the node's own table has a mount in a snapshot beyond that name, the denial is `ENOMEM`. Programs would repeat `EINTR` for ever.

**What is left.** A mount in another namespace still goes, and `getcwd` fails beneath the dropped name. The lookup could succeed, and the directory's attributes be denied instead. That moves a check of rights, and hasn't been tried.

**Tests.** `refused-lookup-unmounts-a-mask-in-a-snapshot`, in a guest with Linux 6.1. `refused-lookup-unmounts-a-foreign-mask-in-a-snapshot` is expected to fail.

**Cost.** Each such denial reads the table of mounts. Beside such a mount its error number misleads.
