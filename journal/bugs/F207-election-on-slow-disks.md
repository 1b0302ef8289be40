# F207: standbys deposed one another without end

**How it showed.** An independent test of the core found it, with five servers, two stores and flushes of 300 ms.

**Cause.** Standbys saw a new term at once, but its winner first beat after four flushes, which was longer than `leader_timeout`.

**Fix.** A winner beats on each founder from the moment that shows its term (`server/election/bid.rs`). A standby also doubles its patience for each term in a row that ended before its winner had beaten on every disk.

**Tests.** `failover-on-slow-disks-never-ends`, and `an_election_ends_however_slow_the_disks_are`, with three to seven servers and accesses of 0.1 to 10 s.

**Cost.** A winner that loses a further disk during its election is replaced after eight timeouts, not one.

**Wrong guesses.** The first attempt waited longer for any disk on which no beat had been seen yet. That slowed the replacement of a leader that was cut off just after its election, and `so_is_one_that_never_stops_beating_on_the_first` caught it.
