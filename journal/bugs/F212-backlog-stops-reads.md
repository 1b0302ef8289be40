# F212: the backlog stops reads beside a mapping

This is open, and no fix has been tried.

**How it showed.** An independent record under faults found it, with merging held at the hard limit.

**Cause, from reading.** A read first takes each watched file, which counts as a change. And every request waits for held write-backs, which wait for the backlog.

**What is left to try.** Let both pass, together with F208's limit on the faults that make pages writable.

**Tests.** `backlog-stops-reads-beside-a-mapping`, `backlog-and-a-pause-stop-a-mount`.
