# W174: a range that had just been zeroed held another node's appends

**How it showed.** An independent tester found it, in the first fix of [L172](L172-zeroed-after-growing.md). One node zeroed a range past the file's end, by a descriptor that can't read, while another appended. In 60% of the calls the range held appended bytes afterwards.

**Cause.** The zeroing and the growth were two transactions, and the other node could append between them.

**Fix.** The zeroing's last transaction also grows the file (`Node::punch_hole_as`).

**Test.** The trial `append-into-a-zeroed-range`, which fails without the fix.

**Cost.** None.
