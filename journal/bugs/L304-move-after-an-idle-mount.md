# L304: one idle mount of a disk that a move left behind made a machine forget the moved one (partly open)

**How it showed.** An independent check found it. The machine had synced a file at the new address, and later mounted the disk that was left behind there.

**Cause.** `forget_copy` took any later start of the former store for proof that the original had gone on, even one from before the machine's use of the new address.

**Tried, and taken back.** A mount forgot a copy only if it had used the original more lately, as a server does. But a machine that had only looked at a backup then refused the true disk when that moved to the backup's address (`tried-backup-in-its-originals-place`).

**Fix.** In both trials the machine mounts `a`, then `b`, and then meets `a`'s disk at `b`. No note tells them apart, since a mere mount moves a disk on. What differs is whether the machine has changed files at `b`.
So a mount now records when it last committed at each place, in `mount-DISK-ADDRESS-changed`. It forgets a copy only if it has changed nothing there, or has changed the original since (`cluster/seen/places.rs`).

**Tests.** The trials `move-after-an-idle-mount` and `idle-mount-after-a-move`. Both fail without the fix.

**Cost.** A machine that wrote to a rehearsal's copy, and has only read the original since, refuses the true disk at the copy's address until its notes are deleted ([H186](H186-move-to-where-a-copy-was.md)). Those are the very steps of `idle-mount-after-a-move`, where forgetting loses a sync.
Like a note, the record can be a second behind. Earlier builds kept none, so their changes don't count.

**Still open** for a machine that has only read at `b`. It meets the same disks in the same order as in `tried-backup-in-its-originals-place`, with another machine writing to the backup. There it must take the disk, and here refuse it.
Only the operator knows whether those writes were a rehearsal. Refusing both is the rule that was taken back. The servers of `b` and the machines that wrote there do refuse. The trial `move-that-a-mount-only-read` is expected to fail.
A machine that goes back and writes to the disk that was left has the steps of `move-after-the-original-went-on`, and forgets `b` too.
