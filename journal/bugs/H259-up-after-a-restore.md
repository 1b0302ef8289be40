# H259: after a restore, `shoal up` with two servers started no mounts

**How it showed.** An independent tester of restores found it. A server led, but `shoal ps` showed no leader, and `up` waited for one in vain.

**Cause.** `ps` takes only the server with the highest term for the leader. The other server's pid file still had a term from before the restore, which was ahead of the restored disk's.

**Fix.** When no server is running, `up` removes their pid files before it starts them. An independent attack showed that it must do so for servers that this `up` leaves out too.

**Tests.** The trials `up-after-a-restore` and `more-servers-after-a-restore`, which fail without their fixes.
