# F611: a store that missed a revocation admitted the key until a server led

**How it showed.** It was found by an independent test of restores. A key was revoked while an added store was down. That store came back with no server running, and served the key.

**Cause.** Only a leader told it.

**Fix.** The leader gives each further store the first one's address. After a start it asks there, and machines' keys wait for the answer. Refusing them until a leader has spoken was rejected: a server with such a key needs the disk before it can lead.

**Test.** The trial `returning-store-admits-a-revoked-key`.

**Cost.** Further stores dial the first. If that doesn't answer within 2 s, the key is admitted until it or a leader does.

## While the first store is down too

**How it showed.** The trial `store-admits-a-revoked-key-while-the-first-is-down` read the disk after those 2 s.

**Fix.** The store refuses other machines' keys until the first has answered, and says why. It also asks at each address in its configuration, or a moved first disk would leave nobody able to lead. It took any disk of the volume for the first, itself included; now it looks at the label.

**Cost.** If the first store moves while a further one is down, that needs the new address under `stores`, or a leader with the cluster's key.

**After a rolling upgrade,** an independent test of that fix found, the store never asked. The leader gave it the first store's address only once, while it was still of 0.2.0. It now does so after each restart (`upgraded-store-admits-a-revoked-key`).
