# N1: fsynced files landed beneath a mount that was restarted

**How it showed.** A node got SIGTERM, as in a rolling restart, while a job saved files by their whole paths. The node unmounted, the job's `mkdir -p`, writes and
syncs succeeded on the local disk, and the next mount hid them. [L8](L08-bare-directory.md) had closed this only for a node that dies.

## Every way to the bare directory

| Way | Before | Now |
|---|---|---|
| SIGTERM or SIGINT, and so systemd's stop and restart; busy or idle | Unmounted. A user's directory was unsealed as well | Sealed, then unmounted. Where it can't be sealed the mount stays, dead |
| A kill, a fence, an eviction, the warden's death | A dead mount stays | The same |
| A start that fails after it has mounted | Unmounted and unsealed, unless it replaced a dead mount | A sealed place keeps the dead mount too |
| A user's sealed directory that can't be swapped for a new one | Unsealed while `fusermount3` ran | Refused, with the command that unseals it |
| A program enters the directory between two mounts, and uses relative paths | Wrote beneath the new mount | The seal stays under the new mount |
| The directory has files, or gains one as the mount is made | Hidden | Refused. It is looked at again through a descriptor, once it is covered |
| `umount`, `shoal down` | An ordinary directory, or none | The same: somebody asked for that. The next mount refuses what was put there |

## The options for a signal

1. **Unmount only if nobody has a file open,** as `umount` does. That mends the first trial, and nothing more: a job has no file open between two files.
2. **Never unmount.** It is the simplest, and readers get errors too. But every clean stop would leave a mount that `df` complains of, and scripts that wait for the mount to go would hang.
3. **Cover the directory with an empty read-only mount.** That has the cost of 2, and shows readers an empty volume.
4. **Put a file or a dangling link in its place.** `rm -r` would work, but not the `mkdir -p` that scripts run before they mount, nor any other mount.
5. **Seal the directory, and then unmount.** A user's was already sealed by its mode. Root ignores modes, so root's gets the immutable flag, through a copy of the parent's mount.

We chose 5, with 2 where the flag can't be set: without `CAP_LINUX_IMMUTABLE`, on a network file system, or if another mount lies beneath. Sealing from the start of every mount would also
cover a reboot, but `kill -9` and `umount` would then leave a directory that nobody can remove, and no process to unseal it.

## What it costs

After a signal root's directory can't be removed or renamed until `chattr -i`. Seven of our own trials met that as they cleaned up. Root can still list the directory, and finds it empty.
A user without user namespaces must run `chmod u+rwx` before mounting there again, after a signal or a reboot.

## Tests

The trials `writes-under-a-restarted-mount` and `writes-under-a-stopped-mount`; `mounting::no_mount_hides_files` and `mounting::umount_lifts_the_seal_that_a_signal_left_but_not_an_operators_own`.
`remount-over-files` began with a mount over a file. It now demands the refusal, and goes on over a directory that can't be sealed for another reason.
