# L130: a mount that outlived a restore wrote to the restored added disk

**How it showed.** It was found by reading. A mount had space on an added disk that it had never reached, and waited for its store. All disks were restored, and that store started first. The mount wrote to it, where the backup may have had files.

**Cause.** A store knows a stale client by the progress that it has seen. A node opens an added disk when it first needs it, so this one had seen none, and the backup still had it admitted.

**Fix.** Once it has reached an added disk, a node reads the latest note on the disk before it, and requires that progress (`disk/notes.rs`). If that disk has been restored too, it refuses the node.

**Test.** The trial `mount-outlives-a-restore`.

**Cost.** Two more round trips and one more connection, when a node first uses an added disk.
