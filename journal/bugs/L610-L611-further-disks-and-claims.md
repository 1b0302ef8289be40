# L610 and L611: claims guard only a volume's first disk

[Witnesses on Ceph](../decisions/witnesses-on-ceph.md) had had no independent attempt to break them. This one used the build of deab913e, real processes, and a Ceph with one OSD. Each history was run once, unless it says otherwise.

## L610: `claim copy` takes a stopped original's second disk

1. Stop a volume that has an added image, and `rbd cp` only its first.
2. `shoal claim copy drill` is refused. It gives the added image's address, and says to name this copy's disk 1 too.
3. Name that very address. The claim is accepted, and the copy then writes to the original's image.

The original no longer opens, even after `claim restore`: "disk 0 is an old copy". Bundled stores accept the same claim, and the original's server then can't start.
`refuse_disks_in_use` notices only a leader that beats. The first image has a guard of its own, and further ones have none, though an `rbd cp` is easily told by its lack of a record.

## L611: the second image that a restore replaced is served with no claim

1. Copy both images of a stopped volume. Let the original's server run for 45 s with no mount, and kill it.
2. `claim restore` the copies, and sync a file of 40 MiB.
3. Start a server with the new first image and the *old* second one, as a half-edited `stores` would.

It leads, and the file gives `EIO`. From then on the right pair is refused: "disk 1 is an old copy".
A claim closes only the former first image. Further ones are judged by bare counts, with no branch, and a count rises four times a second at rest: the old image had 191, and the true one 76.

Two earlier tries were refused, one with 300 syncs in step 1 and one with an idle mount. There the old image's notes made the new *first* image look old, which is luck.

**Related.** `claim latest` doesn't compare the disks with one another. With a second image from an abandoned history it said "The volume is open", and closed the true volume. No server would start, and `claim latest` of the true one was refused as old.

## Found sound

- One image: a clone of an old snapshot is refused as the latest, and served as a copy, also while it is flattened. A deep copy that was rolled back is refused.
  `rbd rename` and the trash need no claim. Export and import, and `rbd migration` with writes before and after its `execute`, lose nothing.
- Two images: a second that lacks one sync was refused by each of ten servers in a row. A restore that names only its first image is accepted, but no server starts.
  After a restore, a server that is given only the first image finds the right second one.

**Not tried:** claims that are killed or race, a rollback under load, several OSDs, and cephx.

## The fix

Both come from one gap: a claim judged only the first disk. Now, before it changes anything:

- **It compares the notes of all its disks,** as a server does when it starts (`notes::require_together`). A set that no server would take no longer closes the true volume.
- **Each further image on Ceph judges the claim too.** `rbd cp` copies no record, so an image with a sound record is no new copy.
- **`claim copy` refuses an added disk at the address where it was added.** An honest drill on an isolated network must give that copy another port.

For L611, an image's progress now carries its branch, and its marks list the last six branches that it has left, with their counts.

| Considered, by reasoning only | Why not |
|---|---|
| Lift each image's count by the clock at a claim | It hides an old image from every later comparison, and depends on the clock |
| A further disk's store refuses `copy` for the path or the inode that it last served | That is guessing from paths again, which witnesses replaced. A snapshot of the machine has both, and is the very case that needs the claim |

The trials are `ceph-claim-of-disks-that-differ` and `copy-claims-its-originals-added-disk`.

## The rest of L610, on the bundled store

That left the operator who names a stopped original's own disk as a copy, if it was formatted with the first disk or is named by an alias. The original's *first* disk could be taken in the same way, beside a copy's second.

The second rejection above was a wrong guess. Witnesses replaced guesses about whether to *serve* a disk, where either mistake is costly. Here one mistake costs a flag, so the claim can demand proof, and refuse wherever it has none.

Whenever a leader takes a disk, its store records in the disk's own state when the first chunk's file was created. A copy of the files has that record and a later birth. Every disk is asked before any is changed, and checks again as it takes the claim.

| The disk | `claim copy` |
|---|---|
| Was last led in another file | Taken |
| Was last led in this file: the original, or a snapshot of its file system or machine (L36) | Refused, unless its own store was started with `--copy NAME` |
| Is a block device, or has no birth time | The same |
| Was last led by an earlier release, so it has no record | The same, unless its bytes are older than its file, as after `cp -a` |
| Took a claim that was then interrupted | Taken |
| Is a further disk of an earlier copy with the same name | Refused, though its store has that flag |

| Considered, by reasoning only | Why not |
|---|---|
| A note in the state directory of a further disk's store | A copy may share that directory, so the note needs the file's identity anyway. And an original whose store lost the directory would pass for a copy |
| The path, or the device and inode numbers | They change under an original, by a rename or a reboot, and that mistake loses data |
| Demand `--copy` of every store | Simpler and as safe, but each honest drill pays for it |

**What it costs.** A copy on a block device or a snapshot needs the flag on its stores. A disk that was moved by copying its files, and hasn't been led since, *is* a copy, and is taken as one.
The trial is `copy-claims-its-originals-own-disks`.

## The class, removed

[An independent check](../decisions/checks-of-brief-failures-and-backups.md) had two originals' disks taken all the same. One had been moved by copying and not led since. The other was last led by an earlier release, and its times had been set back.

No better guess can exist. `cp a b; rm -r a` and `cp a b` leave the same `b`, with the same bytes, birth, path and witnesses. They differ only in whether `a` still exists somewhere, and its store may be stopped. Ceph had the same hole, for an image that was moved by `rbd cp`.

So a disk now becomes a copy only if the operator has said so **at that disk**, apart from the list of addresses in which the slip is made:

- A store takes the claim only if it was started with `--copy NAME`. `shoal up --claim copy` does that for its own.
- An image takes it only after `rbd image-meta set IMAGE shoal.copy NAME`. A claim uses that up, since `rbd cp` would pass it on.

Birth times, the test for older bytes and the record of where a disk was last led are deleted. This is the option that was rejected above because "each honest drill pays for it". That was the wrong trade: it pays one flag.

| Considered, by reasoning only | Why not |
|---|---|
| Demand to see the original's disk answer elsewhere | A drill on an isolated network, or of a lost volume's backup, could never start. And a moved disk's former directory answers too, until it is deleted |
| Let a mistaken claim cost nothing, by writing the copy's changes to an overlay | Block devices have no room for one. One store would have to serve two lines with two leads, and the original would share its disk's failures and speed with a drill |
| Ask only of further disks | A moved first disk is taken beside a copy's second in just the same way |
| Ask nothing of a volume with one disk, where `claim restore` undoes the mistake | It doesn't undo what the drill has deleted |

**What it costs.** A drill by hand has one more step, which the refusal spells out. An operator who declares the original's own disk a copy, and then claims it, still gets what they asked for.
`copy-claims-its-originals-own-disks` now has moved disks, times that were set back, and a later copy of the same name. `ceph-copy-takes-added-image` has undeclared images.

## Copies that are links

Two independent checks lost the original's data through a "copy" that led back to it. `cp -al` and `cp -as` make links to its files, and `cp -a` copies a disk's directory that is itself a symbolic link as that link.
Our first fix looked only at the directory's entries, and only for `--copy`. So it missed the last case, and a copied `shoal up` directory whose `D/store` leads to another drive, which started with no claim at all.
Both now refuse any link at or beneath the directory (`cluster/src/links.rs`). A link higher up in `--disk`'s path isn't refused, since that is common and says nothing. A bind mount isn't seen.
