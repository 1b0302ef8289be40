# H186: the true disk was refused at the address where a plain copy had been tried out (partly open)

**How it showed.** An independent tester of the disks found it. A move was rehearsed with a copy beside the running original. When the true disk moved there, the server that had served both refused it. Since the fix of [L21](L21-only-disk-rolled-back.md), so did the mount's machine.

**Cause.** The address keeps the copy's notes, and both disks have one id.

**What was tried.** A mount judged a disk that didn't go through the copy's start as at a new address. That caused [L188](L188-move-that-a-mount-took-for-a-copy.md), a loss, and was undone. The same rule for servers would serve a disk that a move left behind, so it wasn't built.
Accept a rollback on the rehearsal's copy, which gives it another id.

**Fix, in part.** A machine that has seen the original go on after the copy was made knows that this was no move. It forgets the copy when a disk with all that comes to its address (`forget_copy` in `cluster/seen/places.rs`).
A server must have used the original more lately than the copy. A mount must have made its last changes there, unless it made none on the copy ([L304](L304-move-after-an-idle-mount.md)). The trial is `move-after-the-original-went-on`.

**Still open** if the original has stood still since. Call the rehearsal a move, under a server with a new address, and the "true" disk is the one that it left behind. The commands are the same, and that disk lacks a sync that these machines have seen at this very address.

**Test.** The trials `move-to-where-a-copy-was` and `move-to-where-a-copy-was-mounted`, which are expected to fail.
