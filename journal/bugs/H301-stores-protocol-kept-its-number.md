# H301: the stores' protocol had new requests under its old number

**How it showed.** An independent check found it. A new server led on an old store, and later exited with "error 22".

**Cause.** The fixes of L185 and H52 added three requests and left the version at 4.

**Fix.** The version is 5, so the two refuse each other at once.

**Test.** The trial `client-of-the-former-protocol`.
