# W43: a new program lost its set-group-ID bit for a group that it didn't get (open for calls that can't be read)

**How it showed.** `posix::races` failed on a busy machine. A user made a set-group-ID program while another node cleared its directory's bit. The file had the user's own group, and no bit, which neither order gives.

**Cause.** The kernel clears the bit before it asks, if the directory as it knows it passes on a group that the caller isn't in.

**First fix.** A new program without the bit was refused as stale if the directory no longer passed that group on, and the kernel made the call again.
That still left one file in some thousands: the mount's own look could give the kernel a newer mode than the answer that followed it. Such an answer is now read again (`fuse/mounted/modes.rs`), and 27 runs of the trial passed.
Another thread's look at the directory could still hide the change, and the refusal caused [H43](bug-H43-plain-program-refused.md).

**Fix.** The node puts the bit back if the caller's system call is seen to ask for it, as H43's entry tells.

**Open.** The bit can still be lost if the node can't see or trace the caller, if the call is `openat2` or comes through `io_uring`, or if the umask takes away the group's right to execute. That gives nobody a right.
The request is then the same as that for a plain file, and refusing those is H43.

**Test.** The trial `set-group-id-of-a-former-directory`, seen to fail for 10 files of 528. `unseen-set-group-id-of-a-former-directory` is expected to fail.

**Cost.** See H43.
