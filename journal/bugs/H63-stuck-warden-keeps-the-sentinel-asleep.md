# H63: a killed warden with a stuck thread kept the sentinel asleep, and the mount hung

**How it showed.** An independent tester of [H6's fix](H06-node-and-warden-killed.md) paused a node beyond its lease while a program touched a mapping far beyond a file's end, and then killed node and warden. Calls on the mount hung, though the sentinel lived.

**Cause.** The sentinel waits for the end of a pipe. The warden kept its end in the table of descriptors that all its threads share, and one of those was asleep in the kernel.

**Fix.** The warden holds its end as the node does, in a thread with a table of its own (`fuse/warden.rs`).

**Test.** The trial `killed-warden-that-is-stuck`, which fails without the fix.

**Cost.** One more thread for each mount.
