# H186: the true disk was refused at the address where a plain copy had been tried out (partly open)

**How it showed.** An independent tester of the disks found it. A move was rehearsed with a copy beside the running original. When the true disk moved there, the server that had served both refused it. Since the fix of [L21](bug-L21-only-disk-rolled-back.md), so did the mount's machine.

**Cause.** The address keeps the copy's notes, and both disks have one id.

**Fix.** A mount marks a copy with the start of its store. A disk that didn't go through that start is judged as at a new address (`cluster/seen/mounts.rs`).

**Test.** The trial `move-to-where-a-copy-was-mounted`.

**Cost.** If a move was [taken for a copy](bug-L38-old-disk-of-a-copy.md), only servers and stores give away the disk left behind when it comes to the new address.

**Still open:** servers (`move-to-where-a-copy-was`, expected to fail). The same rule there would serve that disk, and so trade an error for a loss. It wasn't built. Accept a rollback on the rehearsal's copy, which gives it another id.
