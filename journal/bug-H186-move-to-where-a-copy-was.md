# H186: the true disk was refused at the address where a plain copy had been tried out (open)

**How it showed.** An independent tester of the disks found it. A move was rehearsed with a copy beside the running original. When the true disk moved there, the server that had served both refused it. Since the fix of [L21](bug-L21-only-disk-rolled-back.md), so did the mount's machine.

**Cause.** The address keeps the copy's notes, and both disks have one id.

**What was tried.** A mount judged a disk that didn't go through the copy's start as at a new address. That caused [L188](bug-L188-move-that-a-mount-took-for-a-copy.md), a loss, and was undone. The same rule for servers would serve a disk that a move left behind, so it wasn't built.
Accept a rollback on the rehearsal's copy, which gives it another id.

**Test.** The trials `move-to-where-a-copy-was` and `move-to-where-a-copy-was-mounted`, which are expected to fail.
