# H43: after the fix of W43, making a plain program could give `ESTALE`

**How it showed.** An independent tester of that fix found it. Making a file of mode 0755 failed while another node kept changing the group of its set-group-ID directory.

**Cause.** A request doesn't say whether the kernel has cleared a set-group-ID bit. So [the fix](W43-bit-cleared-for-a-former-group.md) refused every new program as stale if its directory had changed, and the kernel tries again only once.

**Fix.** No call that the node can read is refused for this any more. The mount reads the mode from the caller's system call (`fuse/mounted/names.rs`). If that has the bit and the request hasn't, the node puts it back where Linux would have kept it:
if the directory passes no group on, or one that the caller is seen to be in (`node/fs/actor.rs`). That also ends the case of W43 in which another thread's look hid the change.

**Test.** The trial `programs-beside-a-change-of-group`, seen to fail with 3 `ESTALE` and 12 lost bits in 837 calls.

**Cost.** A read in `/proc` for each new program in a directory that is set-group-ID, has an ACL, or whose permissions another node has changed. A call that can't be read is still refused, if it may have lost the bit: see W43.
