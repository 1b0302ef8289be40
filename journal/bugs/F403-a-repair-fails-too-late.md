# F403: a repair failed after it had let go of the blocks

Found by an independent test of repairs.

**How it showed.** With an immutable directory, or a rotten held tree, a repair failed each time. The files stayed lost even when the block came back.

**Cause.** A repair's transactions were judged as a program's are. And its last step read every held tree, with no answer to damage there.

**Fix.** A repairing node may change an immutable directory's names, and is under no quota. A damaged held tree is dropped, as it would be anywhere else, and a damaged free tree is rebuilt at once. Open files, and room for the copies and the report, are checked before the quarantine. Room for the new index isn't: if that runs out, make some and run the repair again.

Two mistakes nearby were found by reading, and have no test. A free tree that was rebuilt during a repair took lost data that a snapshot still reached. And a repairing node helped to empty a disk, so it could free sectors by a span that was in doubt.

**Test.** The trials `immutable-directory-stops-a-repair` and `snapshots-list-stops-a-repair`.

**Cost.** After damage to a held tree, the lost files' space stays in use until the snapshots of that time are deleted.
