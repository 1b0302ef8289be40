# W43: a new program lost its set-group-ID bit for a group that it didn't get

**How it showed.** `posix::races` failed on a busy machine. A user made a set-group-ID program while another node cleared its directory's bit. The file had the user's own group, and no bit, which neither order gives.

**Cause.** The kernel clears the bit before it asks, if the directory as it knows it passes on a group that the caller isn't in.

**First fix.** A new program without the bit was refused as stale if the directory no longer passed that group on, and the kernel made the call again.
That still left one file in some thousands: the mount's own look could give the kernel a newer mode than the answer that followed it. Such an answer is now read again (`fuse/mounted/modes.rs`), and 27 runs of the trial passed.
Another thread's look at the directory could still hide the change, and the refusal caused [H43](H43-plain-program-refused.md).

**Fix.** The node puts the bit back if the caller's system call is seen to ask for it, as H43's entry tells.

**Calls that can't be read** still lost it, since the request is the same as that for a plain program. Such a call is now refused as stale, and the kernel makes it again, if the kernel may have gone by a group that the directory no longer passes on.
It clears the bit under the directory's lock, so what counts is all that it was told since that lock was last seen (`fuse/kept_modes.rs`). Another thread's look can't hide that. The kernel is shown the present mode before the refusal, so one change costs one try.
`O_TMPFILE` is never refused: it takes no lock, so a `chmod` can come between the clearing and the making on any file system. The node now reads `openat2` too.

**Tests.** The trial `set-group-id-of-a-former-directory`, seen to fail for 10 files of 528, `unseen-set-group-id-of-a-former-directory`, for 22 of 568, and `unseen-programs-beside-a-change-of-group`, for 2 of 672.

**Cost.** See H43. A call that can't be read gets `ESTALE`, having made nothing, if both of its tries cross such a change. That is so for any change by an unseen caller, and is better than a wrong mode.
