# L44: an old disk was served after its volume had moved away and back

**How it showed.** An independent tester of L38's fix found it. The only disk moved while its former store still ran, and so began a line. It moved back, and a file was synced. The same server then served the disk that was left behind, without that file.

**Cause.** A disk's line was looked for only at a new place. The first address was known, so its notes went on speaking for the original alone.

**Fix** (`cluster/seen/places.rs`). A disk that comes to a known place from a later line is held to the notes of both. The place is marked as *joined*, and speaks for both from then on. Giving it to the later line alone would have let old disks of the earlier one pass.

**Test.** The trial `old-disk-after-a-move-back`.

**Cost.** A copy whose disk is served in its original's place has moved there, so what stays at the copy's address is old. A place remembers only the last line that joined it.
