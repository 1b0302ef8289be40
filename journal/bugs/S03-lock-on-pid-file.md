# S3: a user made root's `shoal down` signal every process

**How it showed.** A user took an open file description lock on a dead server's pid file. Root's `shoal down` then killed unrelated processes.

**Cause.** Pid files were readable by all, and any lock on one counted as proof of life. The kernel gives -1 as the holder of such a lock. That was kept as an unsigned
number, passed the check for zero, and reached `kill`.

**Fix.** Three changes in `cluster/pid_file.rs`, each enough alone: the files have mode 600, only a write lock is believed, and only a positive pid is signalled.
A user could also hang `up` and `restart` by locking the cluster's directory, so the cluster's lock is now a file of mode 600 in it.

**Tests.** The trial `lock-on-pid-file`, which must stay in its own PID namespace; `a_lock_that_belongs_to_no_process_names_none`; `another_user_can_hold_no_lock_that_a_command_waits_for`.

**Cost.** Other users can't read a pid file, also one named by `--pid-file`.

An independent check read the fix, and found no way round it.
A second had a user lock all that it could open in a cluster's directory. `up`, `restart` and `down` went on, and signalled nobody else. Giving a user a dead daemon's number showed [H37](H37-reused-pid.md).
