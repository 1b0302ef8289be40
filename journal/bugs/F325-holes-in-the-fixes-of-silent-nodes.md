# F325: holes in the fixes of running programs and stopped nodes

**Found by** an independent test of the fixes of [D3](D3-running-program-overwritten.md) and [H623](H623-a-stopped-node-holds-up-a-failover.md).

| How it showed | Cause | Fix | Trial |
|---|---|---|---|
| A program that started as its node's connection broke was overwritten in a later cut | The list of programs was sent once, but the question behind it was sent again | Each connection begins with the list. The leader ignores one from a former connection | `program-started-beside-a-lost-connection` |
| Beyond 128 programs, a cut with a failover left the rest unprotected | The journal's list just ended there | The nearest ranges are joined, as for other files | `many-programs-cut-off-across-a-failover` |
| After a second failover, `stat` showed an end that a stopped follower then missed | The first successor had closed the appender, so the second saw nobody who might owe a size | An inherited guard holds open files exclusively | `stopped-follower-misses-an-end-after-two-failovers` |
| So it did after one, if the appender had been closed before | That file's lock was kept only in the leader's memory | A stopped node gets a guard as soon as such a lock is kept, and the journal has that | `stopped-follower-misses-an-absent-appenders-end` |
| `snapshot create` and `du` waited for ever for a stopped node, after a failover | Its stand-in may have changes, and a node isn't closed before its warden has run | If its commit is wanted beyond `absence_timeout`, it is ruled out for good. The node is closed once its warden has run | `snapshot-waits-for-ever-for-a-stopped-reader` |
| SIGKILL didn't end an `open` or `execve` in an outage's first lease | They now wait for the leader, and nothing watched their callers | Both waits end with their caller | `kill-an-open-as-an-outage-begins` |

**Cost.** After a second failover, reads of a stopped node's open files wait for it too. If a machine runs over 128 programs and is cut off across a failover, writes to programs that lie between those can give `ETXTBSY`, until it is back or absent.

**What is left, by reading.** The guard follows the appender's closing by one round of the leader's watch. A leader that dies within that round still leaves no trace of the size.
