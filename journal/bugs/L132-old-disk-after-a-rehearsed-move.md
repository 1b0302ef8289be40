# L132: after a move to where a copy had been tried out, old disks were served

**How it showed.** An independent tester of the operator's tools found it. The same server served the disk that was left behind, and a later backup.

**Cause.** Any disk with another id at a copy's address was taken for that copy. So the true volume joined a dead line, and its notes spoke for none of its own old disks.

**Fix.** That shortcut is gone. A disk is on a line only if it went through that line's start (`cluster/seen/places.rs`).

**Test.** The trial `old-disk-after-a-rehearsed-move`.

**Cost.** A second backup at a copy's address is judged like the first: it is a copy only if the original's store runs.
