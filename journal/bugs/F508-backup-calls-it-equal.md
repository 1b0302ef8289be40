# F508: a backup called a different copy equal

**How it showed.** An independent test of backups found it. Two swapped directories went unnoticed, and a date of 1872 became 1901.

**Cause.** The look trusted each file's own `ctime`, and nothing was read back.

**Fix.** In a directory that has changed, each entry's type, size and time are compared. Attributes are read back once set.

The immutable flag was dropped too, since snapshots didn't show it and `changes` had no line for a `chattr`. They do now, and the copy has an attribute for it. With the flag itself the backup would have to lift it for each change, an operator's `rm -r` would fail, and `cp -a` still wouldn't restore it. A backup that 0.2.0 made is walked once to add the attributes, if the volume has ever had the flag.

**Tests.** `backup-misses-swapped-directories`, `backup-changes-old-dates`, `backup-drops-the-immutable-flag`, `backup-follows-the-immutable-flag`.

**Cost.** A `stat`, a listing of attributes, an `open` and an `ioctl` for each file that is copied.
