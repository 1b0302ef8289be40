# W43: a new program lost its set-group-ID bit for a group that it didn't get

**How it showed.** `posix::races` failed on a busy machine. A user made a set-group-ID program while another node cleared its directory's bit. The file had the user's own group, and no bit, which neither order gives.

**Cause.** The kernel clears the bit before it asks, if the directory as it knows it passes on a group that the caller isn't in.

**Fix.** A new program without the bit is refused as stale if the directory no longer passes that group on, and the kernel makes the call again (`node/fs/actor.rs`).
That still left one file in some thousands: the mount's own look could give the kernel a newer mode than the answer that followed it. Such an answer is now read again (`fuse/mounted/modes.rs`), and 27 runs of the trial passed.
By reading, another thread's look at the directory just then can still hide the change. The bit is then cleared, as before, which gives nobody a right.

**Test.** The trial `set-group-id-of-a-former-directory`, seen to fail for 10 files of 528.

**Cost.** Such a call is made twice.
