# L197: the node's own write-back exposed a direct read to another process's `mmap`

**How it showed.** An independent tester of the fix of [L194](bug-L194-long-read-into-holes.md) found it. One direct read of 6 MiB filled a new mapping, while another process mapped the file, or grew it, every 50 ms. All of 20 syncs failed, and 10 files lacked bytes. Before that fix, none of 12 did.

**Cause,** by reading. That fix wrote the file back every 2 MiB of the read. This cleans pinned pages, and the kernel then drops them unheard ([L13](bug-L13-read-into-mapping.md)).

**Fix.** The write-back is made only near the bound on mapped holes ([H196](bug-H196-sync-fails-after-a-long-read.md)). With it the tester's case, on a volume of 2 GiB, lost nothing and failed no sync.

**It is open** for a read that comes within 4 MiB of that bound. On a volume of 256 MiB, the same read failed 6 syncs of 8 and lost bytes in one file. Before the fix of L194 it failed none. Every loss that was seen failed its sync.
That fix is kept, since L194 lost pages of a lone program, and this takes a second one that maps or resizes the file during the read.

**Left to try.** Give the holes their sectors without a write-back, so that no page is cleaned.

**Test.** The trial `call-after-a-direct-read` fails if a read far from the bound is written back. `long-direct-read-beside-mmaps` is expected to fail.
