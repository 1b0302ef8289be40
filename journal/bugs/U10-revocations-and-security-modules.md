# U10: four suspected leaks (open, from reading only)

A review of the documents raised these. None was run, and nothing refutes them.

| Case | What is known | What a trial needs |
|---|---|---|
| Nodes never hear of revocations | [keys.md](../../docs/deploying.md#limits) says so. The leader could send them | A process with a revoked key at a store's address, which itself hasn't heard |
| The guide copies the cluster's key, which can't be revoked, to every machine | Its step 2 does. Other keys can be issued only once the cluster runs | None: the guide should replace that key |
| Searches ignore security modules | [security.md](../../docs/security.md) says so | A policy of SELinux or AppArmor, which would bind every test on the machine |
| An unseen user 0 moves a directory that it may not write to | [S24](S24-root-without-capabilities.md) left it | Another node's swap between the kernel's check and the request |

## Nodes now hear of revocations

The trial `node-trusts-a-revoked-store` showed the first case: a revoked machine's store ended a running mount. The leader's news now counts the revoked keys, and a node that hears of more asks the first disk for them. A mount's notes keep them for the next one on that machine. A process with no notes can learn of them only from whoever answers at the store's address.
