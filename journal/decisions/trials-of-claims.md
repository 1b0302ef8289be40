# The trials of old disks, told in claims

**The problem.** About eighty trials told stories of moves, copies and restores. Most had `--accept-rollback` in them, or moved a disk and expected the code to guess. With witnesses each such step takes a claim,
and a disk that is refused is closed, where the server used to exit. Left alone, many would have passed for the wrong reason: nothing is mounted from a closed disk, whoever is right.

**What was chosen.** Every trial keeps its name and its story. `tests/trials/claims.sh` has the verdicts:

| Verdict | Demands |
|---|---|
| `opens` | It is led with no claim |
| `closed` | The status fails and names a claim, before and after a mount on a new machine has failed |
| `old` | That, and `claim latest` is refused as well, with every absent member named |
| `claimed` | `closed` first, and then the claim opens it. So no claim is given without showing that it was needed |
| `mount_objects` | The mount's own notes refuse the disk |

`up_claiming` is `claimed` for `shoal up`. Merging stories that now take the same path was tempting, but each once found a bug, and they mostly sleep.

**Each trial that changed.**

| How | Trials |
|---|---|
| A move became `claimed … latest`, an accepted rollback `claimed … restore`, a copy beside its original `claimed … copy`, and a server's refusal `old` | `abandoned-disk-and-another-server`, `backup-beside-a-store-left-behind`, `backup-from-before-an-acceptance`, `backup-with-a-deleted-open-file`, `check-through-an-old-store`, `copy-after-a-move-back`, `copy-asks-*`, `copy-on-its-originals-machine`, `disk-left-behind-*` (L38), `drill-after-a-missed-restore`, `mount-that-met-only-a-copy` (H181), `move-to-where-a-copy-was*` (H186), `old-disk-*`, `older-id-*` (L185), `only-disk-at-a-new-address`, `rehearsed-move-and-a-new-server` (H230), `standby-tries-a-copy` |
| Only a mount's machine knew better, so the disk was served and that mount refused it. Now the disk must be `closed`, and the mount must object as well | `backup-after-a-move-*`, `idle-mount-*`, `mount-after-a-*`, `mount-of-a-disk-left-behind*`, `mount-that-took-a-move-for-a-copy`, `move-after-an-idle-mount`, `move-that-a-mount-only-read` (L304), `move-while-the-notes-have-no-room`, `only-disk-and-a-known-mount`. Where such a machine used to mount the disk that was left behind, it must now refuse that too |
| A rehearsal's copy that comes back is refused as a copy, and no longer as old | `copy-of-a-rehearsal-*` (L187), `move-after-the-original-went-on`, `tried-backup-in-its-originals-place`, `restore-beside-original-with-other-keys` |
| The flag became `up_claiming`, or the advice that is looked for changed | `only-disk-rolled-back`, `only-disk-of-an-abandoned-past`, `only-disk-and-new-servers`, `only-disk-and-new-machines` (L21), `up-after-a-restore`, `more-servers-after-a-restore`, `up-at-a-new-address`, `lost-store-header`, `store-copied-in-part`, `backups-a-moment-apart`, `mount-outlives-a-restore`, `snapshot-takes-added-disk` |
| On Ceph, the same. `ceph-image-that-an-earlier-build-marked` now leaves the pool as earlier releases did. `ceph-restore-in-another-pool` is new | `ceph-*` (H183) |
| They forged an earlier release's notes, and now run that release, so only in a soak. The last two were tests in `e2e/old_disks.rs` | `backup-from-before-an-undated-acceptance`, `copy-of-format-8-that-is-further-on` (H38, with its one claim), `copy-that-an-earlier-build-mounted`, `copy-that-format-8-served`, `disk-that-format-8-left-behind` |

These changed in more than their words:

- `wiped-batch-and-one-witness` and `wiped-batch-and-no-witness` (L19): a store that restarts without a witness is closed, which would hide whether the one that is left still speaks. So the trial then gives a mistaken `claim latest`, which that witness must defeat.
- `true-disk-after-an-older-id` (H187) needs the abandoned disk to be served for a while. That now takes machines that the restore left out.
- `copy-finds-true-leader` and `copy-takes-added-disk` passed with the copy closed, and so tested nothing. They now claim it, and the first also sends the closed copy an order.
- `snapshot-under-the-same-name` (L36) is a limit. It shows that `--claim copy` refuses the original's added disk, and spares it. Its siblings now demand the refusal, and not only that no harm is done.
- `copy-of-format-7` demands less than it did. It had an undeclared copy refused until its added disk was named. Format 7 recorded nothing that tells such a copy from the true disk, which must now start after its upgrade (N13). So the trial declares the copy, and an undeclared one is the volume.
- `e2e/ceph.rs` accepted each image's rollback so that only the other image could give it away. It now puts the record back too.

**What the conversion found in the new code.**

- A closed snapshot of a running store had its original's boot id and leader's address, so `shoal status` and orders that were given the copy reached the original's leader.
- A restore on new machines began timeline 1. A mount that had noted an earlier claim's timeline 1 refused it, and advised a restore. A restore's timeline is now at least the clock's seconds. The model left mounts' notes out.
- A snapshot of a `shoal up` directory from an earlier release took its original's added disk. Such a directory with added disks takes one claim, which costs the true one a step at its upgrade.

# In the simulation

`sim/estate.rs` has the model's world on the real stores, servers and nodes: two stores' machines, three servers' and three disks, with state directories in memory that lose what wasn't synced. `sim/witnesses.rs` replays the model's stories, and
draws histories of 40 steps: starts, snapshots, crashes, pauses, losses of power, new machines, a state directory put back, and claims, some cut short. Whoever serves a disk must have every file that was synced on its line, unless a claim gave it up.
Each history ends by showing that one claim opens any disk, and that a loss of power then needs none.

Porting the model's excuses would have meant copying its ghosts into the real code. The histories keep clear of the three limits instead, so they say nothing about those. Once any notes are lost they also pardon a mistaken `claim latest`, which is laxer than the model.

Seven flaws were planted in the real code, one at a time. Six were caught: a majority suffices, the store alone, the servers alone, `latest` overrules, the leader doesn't note, and a signature isn't synced. The random histories alone caught only three of those,
so the stories matter. The seventh, that a witness with no notes vouches, was missed, because a new machine also has a new id. It has a story now.

The other scenarios still run without a roster, so that their seeds reach what they were chosen for. Sixty of the random seeds run a second time with one, and no fault of theirs may need a claim.
