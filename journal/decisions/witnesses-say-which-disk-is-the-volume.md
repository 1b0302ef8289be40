# Witnesses say which disk is the volume

**The problem.** A backup, a copy and a moved disk all look like the true disk. Each machine kept notes, and guessed from addresses, dates in ids,
who was leading and which files had been touched last. `cluster/seen` had grown to 1,033 lines, and each fix moved the fault: L19, L21, L38, L182, L185, L187 and L304
served an old disk, while H38, H181, H183, H186, H187 and H230 refused a sound one. Most of the H's were filed as "any fix would serve an old disk".
The root is that no note can tell "nothing newer exists" from "whoever knew is absent". N13 came from the same habit: a first disk with no recorded address was taken to have moved.

**The choice.** The disk lists who could know more, and stays closed until all of them have signed. Anything else takes an operator's claim.
A model of this went through 14.9 million states before any code was written. It also rejected the cheaper rules, each by a history that loses a commit:

| Rule | What breaks it |
|---|---|
| A majority of the roster | One server commits alone, and the store's machine goes back |
| The store's directory alone, or with the last leader's | The same machine goes back with its disk, which names an earlier leader |
| Vouching without signing | Two copies both get everybody's word |
| Signing in one round | An old disk that is refused leaves notes that turn against the true one |
| A claim that is stored on the disk | A backup repeats it |

## Where the code departs from the model

**No lock on the directory.** The model has a witness check and sign under one lock. The servers of `shoal up` share a directory, and the leader writes there at every commit. A leader
that is paused inside the lock would stop its successor, and pausing leaders is what the fault tests do. So each process has its own file, and writes between two looks at all of them.
Of two processes that go on with different disks, at least one then sees the other. Both may, and then both disks wait for a claim: that takes two copies which open in the same instant.
A compare-and-swap by `link` was the other candidate. It still needs the second look, since commits can't afford a link each.

**The boot is recorded between the two rounds,** not at the start. That began as the fix for N2: a closed disk isn't written at all, so a store that was upgraded by mistake can be put back. It also
keeps a waiting client from learning a boot that only an old copy has, with which it would later have shut the true disk. The earlier layouts of a store's files last until a leader is at work.
Then the version is raised, because an earlier store reads the new state well enough, and would drop the roster at its next save.

**A claim changes the line as the disk opens,** in the same save, where the model resets it first. An interrupted claim then leaves the first disk as it was.

**The store's own note is up to 250 ms behind.** The model writes it at each acknowledgement. The leader's is exact, and the leader stays on the roster until another has noted more.

**Format 7 opens without a claim.** The design asked for one wherever old notes are missing. That release kept none, so every upgrade from it would have stopped, and its own servers would have served the same disk.
Each format is asked for just the notes that it kept. The cost: a backup of format 7 that is put on machines which have never seen the volume is served. Any witness that has seen more still objects.

That was a wrong guess at first for volumes with added disks. It was made to let N13's upgrade pass with no step. An independent check then rehearsed an upgrade on a copy of the first disk alone, which opened, followed
its signpost, and overwrote the original's added disk. Nothing on a disk of format 7 tells the two cases apart. The times of birth of a store's files would catch `cp`, but no snapshot. So such a volume needs its added disks named, or one claim,
and N13 is a message and a step where it was a dead server. Format 8's stores kept no notes either, so a server's old notes vouch only at the address that they were made for. Where the notes of every address speak against a disk, `claim latest` is refused.

## What the design had missed

- **A disk that opens by itself can't be claimed.** If the state directories go back with the disk, it opens as soon as the server that must witness the claim appears, and mounts that know more refuse it for ever.
  Allowing a restore on an open disk would let a slip of the hand shut out a healthy cluster. So `shoal server --await-claim` holds the disk closed.
- **A journal that is cut short** has the same circle: the witnesses vouch, the leader finds the last batch gone and exits, and the disk is open. The store now closes when a leader reports that.
- **Further disks have no roster,** but a restore must reach them. If only they have gone back, `claim restore` takes just those, with the first disk open.
- **A copy's signposts lead to the original's added disks.** Every disk of a copy carries its id, and a volume opens no disk with another. That replaced the test of addresses.
- **Two stores on one machine share a witness.** An undeclared snapshot beside its idle original would get every signature, and depose the original. A store doesn't vouch while another holds a note of the same line.
- **A checker that follows signposts** from an undeclared copy reads the original's disks, and calls a broken backup clean. It demands their names unless the store's own witness vouches.

## What failed

Counting the boot as a save made an old copy that had merely been started look as if it had a fence which the true disk lacked, and a client that met both shut the true one.
`a_client_that_met_an_old_copy_does_not_shut_the_true_disk` caught it.

Putting the boot off had a price. A closed snapshot of a running store still has its original's boot id, which is how a leader knows its own clients. So `shoal status` on the snapshot
reached the original's leader, and `evict` would have too. Four trials of copies showed it. A closed disk now names no leader.

A leader used to give its note 100 ms, and then acknowledge without it. Now it waits, and resigns after five seconds. The first plan was to exit instead, which a busy local disk would have turned into dead servers.
The store gives the lead only to a server whose witness is reporting, so one whose directory hangs stays out by itself.

An independent check found three more.

- An old disk of format 8 stayed closed, but the message named the store, which kept no notes then, and suggested `claim latest`. The server's evidence was never shown. It now comes first.
- A server that was stopped on purpose stayed on the roster for ten seconds, so a script that moved a server and then restarted everything left the volume closed. It now takes its leave. The model lets a member be dropped at any time while another leads.
- `shoal up` on a directory of format 7 or 8 with an added disk asks for that disk's name or a claim. That stays: such a directory can't be told from its snapshot, and a wrong guess destroys the original. The last release asked for the name too.

## What it costs

- If the first store and a listed server fail together, the volume waits for that server or a claim.
- A restart of the first store takes two more round trips, two saves and an `fdatasync` at each witness. Under `shoal up`, in one run, the disk was open 0.1 s after its store had started.
- A commit reads the directory's few notes twice, beside the flush that it waits for anyway. That wasn't measured.
- Each server, and the store, reports four times a second.
