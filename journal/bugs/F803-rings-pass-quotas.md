# F803: rings passed quotas

**Found by** an independent test of the clients.

**How it showed.** Under `shoal run`, root's `tar` gave a user files without bound. Several programs together passed a limit, and so did one just after `quota set`.

**Cause.** A ring's calls can't be refused, so it must lose its leases while one credit still fits. That margin was a guess, which left out other rings, holes and `chown`. And a new quota was noticed only at the next renewal.

**Fix.** The margin follows from the credit that all rings share, and holes and gifts are charged to that. Root may give files away through its ring only while no user is near a limit. The rings are shut while news of quotas is taken in. With assertions on, each leased transaction is held against the quotas.

**Test.** `run-gives-files-beyond-a-quota`, `runs-together-pass-a-quota`, `run-misses-a-new-quota`.

**Cost.** Rings stand aside some 1,600 files before a limit, where it was 1,024.
