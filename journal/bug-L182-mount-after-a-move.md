# L182: after a move or a restore, a mount's notes no longer gave an old disk away (partly open)

**How it showed.** An independent tester of the disks found it. With a store and servers on new machines, the machine that had synced a file mounted a disk without it.

**Cause.** The fix of [L21](bug-L21-only-disk-rolled-back.md) had three gaps. The stale note of a former address excused any disk that had reached it. A restore left the former id's notes in force. And any store at a former address, even an empty one, passed for the running original.

**Fix.** A note that a later move has overtaken excuses nothing. Mounting a restored disk marks the earlier ids at that address as replaced. A store counts as the original only if it has this volume, and all that was noted of it (`cluster/seen/mounts.rs`).

**Test.** The trials `mount-after-a-move`, `mount-after-a-restore` and `mount-and-a-reused-address`.

**Cost.** A first mount from a new address asks the former ones, which takes up to five seconds if one is silent. A machine that first met a copy while the original's store was stopped takes that for a move. Until it has mounted the original again, it may refuse that at a new address. The refusal names the notes to delete.

**Still open:** the disk that a move left behind, at its own address (`mount-of-a-disk-left-behind`, expected to fail). The mount sees the same when it has tried a copy out while the original was stopped, and must then mount the original. So no fix was tried. By reading, the disk from before a restore also passes if the two are at different addresses.

Also open: a mount takes a move for a copy if the former store still runs. That address's stale note then excuses a later backup at a third one (`backup-after-a-move-taken-for-a-copy`, expected to fail). An independent tester of the notes found it. No fix has been tried. Left to try: give mounts the servers' test of whether a store was left behind (`was_left`).
