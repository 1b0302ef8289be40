# L182: after a move or a restore, a mount's notes no longer gave an old disk away

**How it showed.** An independent tester of the disks found it. With a store and servers on new machines, the machine that had synced a file mounted a disk without it.

**Cause.** The fix of [L21](L21-only-disk-rolled-back.md) had three gaps. The stale note of a former address excused any disk that had reached it. A restore left the former id's notes in force. And any store at a former address, even an empty one, passed for the running original.

That was first mended case by case, and testers found three more: the disk that a move left behind, at its own address; a later backup at a third, if the mount had taken the move for a copy; and the disk from before a restore that was made at another address.
All came from one cause. Mounts had rules of their own, which were more lenient than the servers', and had no [lines](L38-old-disk-of-a-copy.md).

**Fix.** Those rules are deleted. Mounts and servers judge by the same code (`cluster/seen/places.rs`). Where a server goes by its own address to tell a move from a copy, a mount goes by its leader's.
A mount writes nothing down until it has joined, so a disk that the servers refuse leaves no mark.

**Test.** The trials `mount-after-a-move`, `mount-after-a-restore`, `mount-and-a-reused-address`, `mount-of-a-disk-left-behind`, `mount-of-a-disk-left-behind-while-served`, `backup-after-a-move-taken-for-a-copy`, `backup-after-a-move-by-new-servers` and `mount-after-a-restore-elsewhere`.

**Cost.** A first mount from a new address asks the former ones, which takes up to five seconds if one is silent. If one still runs it asks twice, and may watch it for three seconds.
A machine that first mounts a copy while it can't reach the original's store takes that for a move, as the servers do, and then refuses the original ([H181](H181-mount-that-met-only-a-copy.md)). The refusal names the notes to delete.
A mount knows only the servers that it has seen lead. If another leads after a move whose former store still runs, it takes that for a copy, as in L38.
