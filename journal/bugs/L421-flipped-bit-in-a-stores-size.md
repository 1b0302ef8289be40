# L421: one flipped bit in a store's size stopped the volume

**How it showed.** An independent tester of the operator's tools found it. With one bit flipped in the first line of a block device, the store either didn't start, or served a smaller disk, which no server would take. It then wrote the smaller size over the good twin. In a directory, a flip in the line's version stopped the store.

**Cause.** The line has no checksum. `store/medium/block.rs` believed the first copy whenever it began with `shoal-store `, and `files.rs` took any other version for a newer one. [L18](L18-lost-store-header.md) was tested only with whole sectors that were lost.

**Fix.** On a device both lines are read. Of the sizes that are whole sectors and fit the device, the larger is taken. Too large a size does no harm, since a volume goes by its label. A first sector that differs from its twin in one byte is the store's own, even if that byte is in the signature. In a directory, a line that can't be understood counts as damaged, and the size comes from `state`, which has a checksum.

**Cost.** The version in a directory's `disk` no longer turns this build away by itself. A later layout must change `state` too, as format 8 did.

**Test.** The trial `flipped-bit-in-a-stores-size`, which fails without the fix.

An independent tester flipped each bit of the first line in turn, on a device and in a directory, and each of the twin's version and size, and the store always started; one flip gave a larger size, which replaced the true one and did the volume no harm.
