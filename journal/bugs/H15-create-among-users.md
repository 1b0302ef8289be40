# H15: `open(O_CREAT)` gave `ESTALE` when two users shared a lock file

**How it showed.** Two users on three nodes opened and removed one name that all might write.

**Cause.** The kernel found the name missing, and another node made it before our `CREATE`. The kernel checks no permissions on what it takes to be new, so for another user's file we answered `ESTALE`, to have it
look again. It does so only once.

**Fix.** The node judges that open itself, in the transaction that looks the file up and opens it: mode, ACL, capabilities and `fs.protected_regular`. With `O_TRUNC` it now clears set-ID bits too.
`ESTALE` is left for what only the kernel can judge: a name that isn't a regular file's, or a caller whose groups matter and can't be seen.
Keeping the name locked for the second try would have let a slow caller hold up other nodes.

**Tests.** The trial `create-among-users`, and `posix::races`.

**Cost.** None.

An independent check read the judgement of such an open, and found no fault.
