# S27: an unseen user 0 without capabilities is shown the names of `trusted.` attributes (open)

**How it shows.** An independent check of [the security guide](../../docs/security.md) found it. Outside the mount's PID namespace, user 0 with no capabilities got such a name from `listxattr`. The kernel still refuses it the value.

**Cause.** Linux leaves it to each file system to hide those names from a caller without `CAP_SYS_ADMIN`. The node can't see this caller's capabilities, and goes by its user.

**Why no fix is possible.** The kernel checks nothing before it asks for the list, so the request is the same as real root's, and no other request can be tied to an unseen caller.
Hiding the names from both would make root's `cp -a`, `tar` and `rsync` drop those attributes without a word, which is worse.
Refusing the list to both would fail those programs on every such file, and an overlay's copying up. Either way real root would lose what it has on a local file system.
A second reading found no other sign to go by: the request has only a user, a group and the process number 0.

**Test.** The trial `unseen-root-lists-trusted-names` is expected to fail.

## Is it the platform's?

**On a minimal daemon,** in a PID namespace of its own, we recorded every request of a `listxattr` by root from outside, and then by user 0 with no capabilities. But for the requests' serial numbers, the two records were the same, byte for byte.

**The claim, to be refuted.** A daemon's answer can depend only on those bytes, and on what it can learn of the caller from them, which is nothing: the process number is 0. So the two get the same answer.
The kernel filters nothing from the answer. There are then three choices, for a file that has such an attribute:

| Answer to both | User 0 without capabilities | Root |
|---|---|---|
| **The names** | Learns the names, but no value | Right |
| No names | Right | Its copies and archives silently lack those attributes |
| An error | Learns that there is one, and can't list the others | `cp -a`, `tar` and `rsync -X` fail, and so does an overlay's copying up |

A node in a container, which serves the host's root, is the usual case of this, so either of the last two would break what works today.

**An independent check tried to refute this, by reading, and found no way.** It is listed as the platform's.
