# W18: an evicted node came back

**How it showed.** In two ways. A mount that was stalled with unsynced changes during its eviction exited with 1 and not 77, so systemd mounted it again. And a node that was evicted while the answer with its number was lost joined anew.

**Cause.** The first heard "fenced" from the disk, and ended before any leader could say why. The second's retry looked like a new mount.

**Fix.** A mount that has lost changes reads the volume's state before it exits, and gives 77 if it is among the evicted. That needs no leader, and its calls still fail at once.
A node joins with a random token, the same in every attempt until one is answered. The journal keeps it for as long as the node is a member or evicted, so a retry gets the same incarnation or is turned away, under any leader. A broken join no longer leaves a second member behind.

**Test.** The trials `evicted-comes-back` and `evicted-while-joining`.

**Cost.** Format 8 and protocol 10. A mount that has lost changes and can't reach the disks takes ten seconds longer to exit, and then gives 1.

An independent check read the fix, and found nothing. It ran nothing for it.
