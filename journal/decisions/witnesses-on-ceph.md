# On Ceph the pool is the witness

**The problem.** An image's record, `shoal.ID`, notices a rollback of that image, and nothing about any other. A restore by `rbd cp` or `rbd import` makes a second image of the same volume, and both then looked sound.
Two rounds of guessing followed: marks in servers' state directories, and then the object `shoal.names`, by which an image counted as replaced once another was served under one of its names. That refused a live volume
whose scratch name had been used again (H183), and served a backup under a new name beside its original (L38).

**What was chosen.** One object for each line, `shoal.line.ID`, names the first image by its id. Names decide nothing. Ceph's objects don't go back when an image does, and are compared and set atomically, so that object needs
no roster, and servers keep no notes. A claim:

1. closes its own image: a new term, the key `lead/closed`, and every listed client on the blocklist;
2. closes the image that the line names in the same way. For `latest` that compares the stamp which it had read, so a leader that acknowledges anything meanwhile stops the claim;
3. records its own image's stamp, and points the line at it, by compare and swap;
4. draws a new branch, and opens, provided that its term from step 1 still stands.

**Options that lost, all on paper.**

| Option | Why not |
|---|---|
| Mark the former record by the stamp that means "rolled back", as the design said | A running leader overwrites that with its next stamp, and it destroys the count that a repeated `claim latest` needs. Hence a key of its own, and a term |
| Repoint the line first, and then open | A rival could close the image between those steps, and the opening would undo that. Both would be led |
| Draw the branch first | After an interruption the image would differ from the former's record, and `latest` could not be repeated |
| Keep a copy's name in its record | `rbd cp` of a copy would lose it. It is in the image, with the highest incarnation admitted, which a copy's leader needs and a new record lacks |
| Demand a closed image for every claim | A short journal, or a further image that has moved, closes nothing. A claim is refused only while the image is open and its leader beats |
| One line in the image's own pool only | A restore into another pool would leave the original open. A claim visits every pool of images that its user may read |

**The upgrade.** No release kept anything in the pool that tells two images apart. An image with no line is listed by itself if it is the only sound first image of its volume in those pools. Otherwise both stay closed.
So marks in state directories are no longer read.

**What it costs.** One read, and a write, of the image's header for each admission. A restore fences the running original, where it used to be the way to try a backup out: that is now `claim copy`.
An image in a pool that the user can't read, or in another cluster, stays open. One that an earlier release had replaced is served after the upgrade if its successor is gone from the pools.
