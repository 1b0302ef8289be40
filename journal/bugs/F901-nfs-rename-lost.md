# F901: an NFS client's synced rename was undone

**Found by** an independent test of the exports.

**How it showed.** The gateway's node was killed after a client had renamed, deleted and truncated files, and synced them. All three changes were gone.

**Cause.** NFS has the server make such changes durable before it answers, so the client's syncs send nothing. Ganesha syncs only data.

**Fix.** A mount made with `--nfs` commits each change, and the package's configuration starts on no other. See [the decision](../decisions/a-mount-for-nfs.md).

**Test.** `nfs-rename-lost-after-a-sync`, `nfs-needs-its-own-mount`.

**Cost.** A commit for each change by NFS, writes included. It wasn't measured.
