# F622: a restore just after a revocation admitted the key again

**Found by** an independent test of keys.

**How it showed.** `keys revoke` exited with 0, and the store died within 250 ms. A backup was restored beside the store's witness, without the former leader's. The key worked again.

**Cause.** The store's witness noted revocations only with its next report.

**Fix.** The store has its witness note them before it answers. The leader's already did so before the journal's record counted. A standby's follows within moments, as the guide now says.

**Test.** `restore-just-after-a-revocation`.

**Cost.** One more flush for each revocation.
