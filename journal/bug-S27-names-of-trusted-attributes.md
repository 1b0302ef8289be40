# S27: an unseen user 0 without capabilities is shown the names of `trusted.` attributes (open)

**How it shows.** An independent check of [the security guide](../docs/security.md) found it. Outside the mount's PID namespace, user 0 with no capabilities got such a name from `listxattr`. The kernel still refuses it the value.

**Cause.** Linux leaves it to each file system to hide those names from a caller without `CAP_SYS_ADMIN`. The node can't see this caller's capabilities, and goes by its user.

**Why no fix is possible.** The kernel checks nothing before it asks for the list, so the request is the same as real root's, and no other request can be tied to an unseen caller.
Hiding the names from both would make root's `cp -a`, `tar` and `rsync` drop those attributes without a word, which is worse.
Refusing the list to both would fail those programs on every such file, and an overlay's copying up. Either way real root would lose what it has on a local file system.
A second reading found no other sign to go by: the request has only a user, a group and the process number 0.

**Test.** The trial `unseen-root-lists-trusted-names` is expected to fail.
