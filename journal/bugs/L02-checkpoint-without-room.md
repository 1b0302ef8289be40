# L2: the journal filled, and the volume could never be mounted again

**How it showed.** Three nodes renaming files with long names on 256 MiB, 22% free; or long tags on a volume whose free space was in single sectors. Every sync hung, and after a restart no node could join.

**The cause.** Nothing kept space for a growing checkpoint. It asked for five times the state, all in extents of 260 KiB, and slept until it had half. Meanwhile commits filled the ring,
and the records that would have made room (`Merged`, `Settled`, `Joined`, `DiskAdded`) waited for the ring too.

**The fix.**
- What the two areas lack for the present state is *owed*, and no grant or commit may take it (`server/space/budget.rs`; [L5](L05-merged-size.md) says how commits are held to that).
- An area is extended rather than replaced, by extents of any length, and is cut back when space is short (`server/space/areas.rs`). Blocks shrink to a sector where they must.
- On a full volume an area grows only once a checkpoint has failed to fit it, since most states compress.
- Commits and grants leave a quarter of the ring, and other records only a sixteenth.

**Tests.** The trials `checkpoint-without-room` and `tags-fill-the-fragments`, and `filling::` in the simulation.

Volumes that either trial had left stuck under the older build opened, emptied and filled again.

**The cost.** A new record, `CheckpointResized`, in format 8. On a small volume, renames under a backlog can get `ENOSPC` after ten seconds.

An independent check ran `shoal bench faults --fill` twice, and the profiles `tags`, `names` and `holds` of the check of the promises once each, with no violation. That run of `names` never filled its volume.
