# F906: NFS clients never saw new snapshots

**Found by** an independent test of the exports.

**How it showed.** A client went on listing a deleted snapshot, and not its successor.

**Cause.** A client keeps a listing until the directory's times change, and those of `.snapshots` were always 1970.

**Fix.** They are the present time, as a busy directory's are, and the kernel doesn't keep them.

**Test.** `nfs-never-sees-new-snapshots`.

**Cost.** Each path through `.snapshots` asks the mount for that directory's attributes.
