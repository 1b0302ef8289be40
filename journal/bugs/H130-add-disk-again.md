# H130: after an interrupted `add-disk`, the disk was refused for its own label

**How it showed.** It was found by reading. If both the leader and the command ended once the disk was labelled, a second command asked for an empty disk.

**Cause.** A label is known for ours by the order's serial, which each command drew anew.

**Fix.** The serial comes from the first disk's id and address, and the new disk's address. A disk that has a note may have been used, and is refused whatever its label.

**Test.** The trial `add-disk-again`. It builds that state from a finished `add-disk`, and doesn't interrupt one.

**Cost.** None.
