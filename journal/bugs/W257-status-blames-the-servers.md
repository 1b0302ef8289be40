# W257: `shoal status` blamed the servers when an added disk's store was down

**How it showed.** An independent tester of the operator's tools found it. With no leader, the status said to start a server, though one was running and waiting for that store.

**Cause.** It tried only the stores in the configuration.

**Fix.** It follows the signposts too, and names the first store that doesn't answer.

**Test.** The trial `status-without-an-added-store`, which fails without the fix.
