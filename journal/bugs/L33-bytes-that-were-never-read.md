# L33: the fix of L13 wrote bytes that a program had never read

**How it showed.** A program read 1 MiB into a shared mapping, and was stopped as the call returned, as by Ctrl-Z or a debugger. Another node then read the mapped file, and found the source's *next* MiB in it.
A thread that waited for a pipe, whose descriptor was given to a file meanwhile, had its stores replaced by that file's bytes. Before the fix of L13 both were right.

**Cause.** A write-back takes in the source of any direct read that `/proc` shows. But a call still shows while its thread is held on the way out, when the position has moved on. And it shows a descriptor's number, not its file.

By reading, there was a hole too. The peeker takes the descriptor from the process's table, which a thread needn't share, and only the inode's number was compared.
So a user could have had root read a file of `/proc` that shows more to root, into the user's mapping.

**Fix.** A thread counts only while it runs or waits as storage makes it wait (`is_elsewhere` in `fuse/direct_reads.rs`). One that is stopped, frozen or throttled doesn't, nor one that waits for a pipe or for another's turn at the position.
The file that the peeker holds must itself be storage, be read directly, and be on the mount that was seen.

**That wasn't enough.** The node couldn't know that the program got the same bytes as its own second read, which has since been undone ([L35](L35-a-second-read-of-the-source.md)).

**Test.** The trial `direct-read-that-is-none`. All 256 pages were wrong in each of its four cases. The hole, the freezer, throttling and a shared position have no test.

**Cost.** Two more looks into `/proc` for each thread that is found in a read.
