# F130: after a failed read, `..` led to a former parent

**Found by** an independent record of clients' requests, under disk faults.

**How it showed.** Another node moved a program's working directory while the disk failed reads. As reads began to work again, the program's write to `../file` overwrote the former parent's file.

**Cause.** Before it gives a directory's attributes, the mount reads where the directory is. It took an error for "it hasn't moved", and the read of the attributes could then succeed.

**Fix.** Only a directory that is gone counts so. Any other error fails the request (`fuse/mounted/moves.rs`).

**Test.** `failed-read-leads-to-a-former-parent`.
