# T940: a trial of two claims needed one of them to win

**Found by** a full run of CI, which it failed.

**How it showed.** `ceph-refused-claim-closes-the-winners-image` left with "could not test: the other claim has won".

**Cause.** It gave one claim a start of 0.1 s, and could judge only if that one won. The product was right.

**Fix.** The race is as it was, and each outcome is judged. The winner must be served, whichever it is. Both may not win. If neither does, one that is given again must.

**Tests.** It fails 2 times of 2 without F630's fix. With the start given to the other claim, that one won 2 times of 4, and was served.

**Not taken.** A claim on Ceph has no wait between its checks and its first change, at which a script could hold it.

**Cost.** None.
