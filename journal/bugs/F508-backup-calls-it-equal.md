# F508: a backup called a different copy equal

**How it showed.** An independent test of backups found it. Two swapped directories went unnoticed, and a date of 1872 became 1901.

**Cause.** The look trusted each file's own `ctime`, and nothing was read back.

**Fix.** In a directory that has changed, each entry's type, size and time are compared. Attributes are read back once set. **The immutable flag is still dropped:** snapshots don't show it, and the backup would have to lift it for each change.

**Tests.** `backup-misses-swapped-directories`, `backup-changes-old-dates`. `backup-drops-the-immutable-flag` is expected to fail.

**Cost.** A `stat` and a listing of attributes for each file that is copied.
