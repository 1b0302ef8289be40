# F509: any user could stop all later backups

**How it showed.** A review of the code found it. Long tags on one file, or a `touch` in the copy, were enough. The first was listed as D20.

**Cause.** A run had to be completed towards its own snapshot before another began, and the look stopped at the first foreign file.

**Fix.** A run always moves on, and remembers [the exceptions](../decisions/backups-with-exceptions.md).

**Tests.** `one-file-stops-every-backup`, `a-user-stops-every-backup`, `strays_and_failures_hold_up_no_other_file`.

**Cost.** The staging directory stays for as long as runs exit with 1.
