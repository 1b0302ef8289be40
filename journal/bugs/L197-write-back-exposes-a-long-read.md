# L197: the node's own write-back exposed a direct read to another process's `mmap`

**How it showed.** An independent tester of the fix of [L194](L194-long-read-into-holes.md) found it. One direct read of 6 MiB filled a new mapping, while another process mapped the file, or grew it, every 50 ms. All of 20 syncs failed, and 10 files lacked bytes. Before that fix, none of 12 did.

**Cause,** by reading. That fix wrote the file back every 2 MiB of the read. This cleans pinned pages, and the kernel then drops them unheard ([L13](L13-read-into-mapping.md)).

**Fix.** The node no longer writes the file back during a read. The bound on holes leaves it out instead ([L199](L199-long-read-into-touched-holes.md)).
A first fix made the write-back only near the bound, where it still failed 6 syncs of 8.

**What is left,** as part of L13, and as before the fix of L194. The kernel itself writes pages back as the dirty ones near 16 MiB. So a read of 20 MiB beside those `mmap`s still fails its sync.

**Test.** The trial `long-direct-read-beside-mmaps`, seen to fail.

**That trial can still fail by L13.** It did once in about 60 runs, on a busy machine. An independent check traced it: if the first `mmap` comes before the read has reached its disk, the reader sleeps at a page that the drop has locked, and the write-back is failed. A stall of 30 ms at that moment is enough. The trial is unchanged, and must still pass.
