# F630: on Ceph a refused claim closed the winner's added image

**Found by** an independent test of claims.

**How it showed.** Two `claim latest` raced, of which one had moved an added image too. That one was refused. The other said that the volume was open, but no server could start.

**Cause.** A claim closed the added images that it replaced before it claimed the first. On Ceph that last step can still be refused: by a rival, or because the former leader has gone on.

**Fix.** On Ceph the former images are closed last. Meanwhile the first image's note of the claim keeps servers from using them, and a claim that is interrupted there closes them when it is given again. Stores keep their order, since their claims take turns.

**Not taken.** Turns on Ceph would need a lock that a killed claim leaves behind, and wouldn't stop the former leader.

**Tests.** `ceph-refused-claim-closes-the-winners-image`.

**Cost.** None.
