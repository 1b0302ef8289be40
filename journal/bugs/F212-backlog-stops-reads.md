# F212: the backlog stopped reads beside a mapping

**How it showed.** An independent record under faults found it, with merging held at the hard limit.

**Cause.** A read first takes each watched file, which counted as a change. And every request waits for held write-backs, which waited for the backlog.

**Fix.** Whatever a read waits for passes the backlog: taking a watched file, a change in place that has begun, and a held write-back (`State::skips_backlog`). [The faults are limited instead](F208-stores-passed-the-backlog.md).

**Tests.** `backlog-stops-reads-beside-a-mapping`, `backlog-and-a-pause-stop-a-mount`.

**Cost.** A few more runs beyond the limit.
