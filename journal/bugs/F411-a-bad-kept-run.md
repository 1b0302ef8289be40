# F411: rot in a kept run stopped every repair

Found by an independent test of repairs.

**How it showed.** A run that was kept for a damaged leaf rotted too. Each repair failed in its survey.

**Cause.** The survey passed over only the damage that was listed. No merge reads a kept run, so none listed it.

**Fix.** The survey passes over a kept run's bad pages, and the keys that still need those are in doubt.

**Test.** The trial `bad-kept-run-stops-a-repair`.

**Cost.** None that was measured.
