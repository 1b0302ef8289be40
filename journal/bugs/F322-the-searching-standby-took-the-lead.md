# F322: the standby that answered searches could take the lead

**Found by** the full run of the tests, once other changes had shifted a scenario's timing.

**How it showed.** After a failover another standby had to read all the pages that searches need. It cost only time.

**Cause,** by reading. That standby yielded for three looks, and only if its last look had found the leader busy. Another can see the last beat a whole interval later, which is longer.

**Fix.** It always yields, for that interval more (`server/election/prober.rs`).

**Test.** `the_standby_that_searches_leaves_the_lead_to_another_and_goes_on_with_its_pages`, unchanged.

**Cost.** If the other standbys fail with the leader, the failover takes up to 0.2 s longer.
