# Keeping paths out while a directory is moved

**The problem.** A node heard of another's rename of a directory only once it was made. Until its kernel had followed, a lookup of the old name had no right answer.
"Gone" made the kernel drop the directory, so that `getcwd` failed ([W142](../bugs/W142-moved-directory-seems-removed.md)) and the mounts beneath it vanished ([F112](../bugs/F112-mount-beneath-a-renamed-directory.md)). "Still there" was stale (F133).
And any path could show the change while another node's `getcwd` lagged ([W25](../bugs/W25-getcwd-out-of-step.md)).

| Option | Outcome |
|---|---|
| Timeouts on names | Tried on a minimal daemon (W142). The race is back whenever one runs out. Not built |
| Read every namespace's table of mounts | Not built. It serves only F112, by the stale answer, and scans `/proc` at each rename |
| Keep the names' locks until all kernels have followed | Not built. A `mkdir` would wait for them with the parent's lock in its kernel, which that kernel needs to follow |
| **Close the parents on every node first** | Chosen. One rule serves all four, and needs no table of mounts |

**How it works.** A change that finds that it moves or removes a directory which another kernel may have stops, and announces a *cordon* (`node/locks/cordons.rs`). Each mount holds back its answers with the parents' permissions,
and waits for those who had passed. The change is then made, the kernels follow, and a last notice ends the cordon. It ends by itself after a second, and the renamer waits 0.4 s at most, so no fault can make it worse than a delay.

**Waiters with locks.** A `mkdir` asks for the parent's permissions again once it has locked it, and our own lookup of the new name needs that lock. So a waiter that may have it is let in once our lookup has taken 3 ms, and any call that isn't seen to be only looking after 0.1 s (`fuse/mounted/cordons.rs`).

**A wrong guess.** We thought that holding programs back was enough. `getcwd` still failed 2,966 times in 2 s: the mount's own lookups, which give a dropped name back, crossed the next rename. They now get `EINTR` for a name that a directory has left, which the kernel keeps.

We also went on saying "still there" to callers who had come in before the cordon. A review showed that a late node puts its cordon up after the rename, so that answer was stale again. It is gone.

**Tests.** `working-directory-gone-during-a-remote-rename`, `working-directory-out-of-step`, `foreign-mount-beneath-a-renamed-directory` and `old-name-outlasts-the-new-beside-a-mount`.

**Cost.** One more round trip to every node for each such `rename` or `rmdir`, and the wait of all paths through the parents, for a second if a node is silent. Nodes of 0.2.0 neither announce nor heed a cordon.
