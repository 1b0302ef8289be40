# L325: a direct read into a mapping was lost if the file was closed just after it (open for a slow read into a file that has no descriptor)

**How it showed.** An independent tester of the clients found it, beside [L324](L324-sync-just-after-a-direct-read.md). The program unmapped and closed the file after its read, and synced the mount. All succeeded, and with no fault 18 of 2,650 reads were lost for good. If the descriptor was closed before the read, 108 of 2,920 were.

**Cause.** As in L324, but the worker makes the pages dirty only when the last handle that can write has gone. The kernel then can't write them back.

**Fix.** L324's covers a read that has ended by the node's look. For one that is under way, the write-back waits up to 20 ms, and then takes its bytes anew. For a slower one, a `close` of a descriptor that can write waits for the worker and has the pages written back, as `fsync` does.
The same tester then lost none of 7,500 reads of 4 KiB to 2 MiB.

**Cost.** The first write-back during each such read can take 20 ms longer, and a `close` after it 100 ms.

**What is left.** A read that goes on for over 20 ms after the write-back, if the descriptor was closed before it and the program unmaps the file at once. The node hears nothing of that `munmap`. Write-backs could wait for the whole read, but that can take minutes, and other nodes wait for them.

**Tests.** The trials `close-just-after-a-direct-read` and `unmap-just-after-a-direct-read` fail without the fix. The second is listed as a race, since it still fails on a slow disk. In an independent check it lost 4 of 540 reads from a disk that stalled for 40 ms at a time, and none of 8,100 from a quick one.
