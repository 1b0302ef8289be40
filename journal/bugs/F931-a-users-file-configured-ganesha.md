# F931: a user's file was read as Ganesha's configuration

**Found by** an independent test of the exports. It came with the fix for F901, and was never released.

**How it showed.** In a volume whose root users may write to, one made `.made-by-shoal-mount--nfs`. At its next start Ganesha squashed every client to root, and a user read root's private file.

**Cause.** The packaged configuration includes that name, so that Ganesha starts only on a mount for NFS. The mount's link stood in only while no file had the name.

**Fix.** No file can be given either gateway's name, at the one place where a name is locked for writing. A gateway's mount also hides a file that an earlier release has put there.

**Tests.** `users-file-configures-ganesha`, `older-file-configures-ganesha`.

**Cost.** Two names give `EPERM`.
