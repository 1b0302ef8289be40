# A mode that the kernel is seen to have

## The problem

The kernel drops an answer that a revocation or a write has overtaken, and then checks the mode that it had before. [78](078-an-independent-check.md) mended that by a look of our own, which opened the file by its number, and so needed root.
On any other mount the same test went wrong in 24 cases of 24: files, FIFOs, directories and the root, shut, opened or given to another owner.

Root's mend had a gap too. If the look failed, or was disregarded 64 times, the answer went out all the same.

## The rule

**An answer with a new mode is sent only once the kernel is seen to have that mode. Otherwise the request fails.** Being right then doesn't depend on how we reach the file. Only how seldom we refuse does.

| Option | |
|---|---|
| Check in the daemon, without `default_permissions` | The kernel then checks nothing when a FIFO is opened or a socket connected to, and doesn't ask. It still judges `exec` by the mode that it kept (`fuse_permission`) |
| Work out whether the kernel has taken an answer in | It notes its version before we hear of the request, so any earlier write or revocation may have spoiled it. Only a second try by the same thread gives a bound, and `fstat` makes none |
| Open by number in a user namespace of our own | Only for directories, and many systems forbid such namespaces |
| Keep a descriptor for every file | The kernel could forget none, and `umount` would find the mount busy |
| **Reach the file as its caller did, or by a private name** | `fuse/reach.rs` |

The caller's working directory and descriptors are in `/proc`, and take no lock. Failing those, a directory is looked up by its present path, from the mount or from one of the caller's directories.
Any other file is looked up by a name that is too long for a real one, and that only our own threads are given. So it may have been moved or unlinked. A directory can't have such a name, since the kernel would move it there.

[69](069-where-it-ends.md#two-that-stay) feared that the caller holds a lock which the lookup needs. It seldom does: a name that the kernel has is checked again without its directory's lock, and a caller that holds a directory's lock is mostly asking about that directory.
If it does happen, the look gives up after two leases. The `ESTALE` frees the lock, and the kernel makes the call again.

A mount without root can't heed the notice of a `chown`, so there the owner counts as part of the mode. A mode that it has set itself needs no look, since the kernel always takes in the answer to a `SETATTR`.

**The cost** is one look for each change of mode by another node, on a file that this kernel has and uses again. A mount that root made does the same looks as before. We didn't time either.

## The answer to a link

Reading `create_new_entry` showed that the kernel takes in the answer to a `LINK` whatever it has heard meanwhile, and with its timeout. With the caller kept from its core during another node's `chmod`, both `access` and `stat` then gave the old mode,
on a mount that root made. That answer now has no timeout, and looks wait for it as for a `SETATTR`'s. It costs a request for the first use of a file after each link.

The answer to a `CREATE` is of the same kind, and can be of a file that the kernel has: one that another node has just put at that name, or [a ticket's](../../crates/fuse/src/bypass/tickets.rs). Those have no timeout now either.

## `umount`, while the mount has a copy

`do_umount` calls into the file system only for `umount -f`, and FUSE then cuts the connection without asking. Everything else waits for the last reference to the superblock. The root of a mount is reached without a lookup or a permission check,
so no request comes at all. `unheard_umount` returns with the daemon paused, on Shoal and on `passthrough_ll` with either kind of cache. It is the platform's.

| Not built | |
|---|---|
| Watch the table of mounts, and commit | `umount` has returned by then, and a node commits within a second anyway |
| Keep the mount busy while there are unsaved changes | `umount` would fail after any recent change, though it is nearly always the last and would have saved them |
| A helper, `umount.fuseblk.shoal`, that syncs first | It would cover only the command, and hang on a paused node where `umount -l` now doesn't |

## A timeout that starts late

Going through the limits, we found one that no document had. The kernel starts a timeout when the caller runs, and we allow 50 ms for that. A revocation makes up for more, but not of an inode that the kernel hasn't made yet.
`late_timeout` keeps a lookup's caller from its core for three seconds, and `stat` then gave a mode from before another node's `chmod`, in three runs of three. So did `passthrough_ll` with `cache=auto`.

| Option | Flaw |
|---|---|
| No timeout in a file's first answer | One more request for each file, and names have the same gap |
| Keep the lock until the caller has run | It needs a record or a revocation for every answer. And a paused node keeps no lock, so the gap stays |
| Deadlines in the protocol, instead of timeouts | A change to Linux |

We left it then. [113](113-a-timeout-that-starts-late.md) takes the second option, with a record for each thread instead of each answer.

## A seek in a directory

The documents said that `seekdir` was exact for 65,536 names back. It wasn't. A seek forgot all the places after it, and the names there were counted again, so after a deletion a saved place gave its neighbour.
Further back it counted on from a milestone, and was wrong in silence.

| Option | |
|---|---|
| A hash of the name for an offset | Listings are in order of name, so nothing could be found by it |
| A new number each time that a name is given | Every seek reads up to a thousand names, so 64 of them would use the window up |
| **A name keeps its first number** | What is read again leaves out new names, as POSIX allows. Milestones carry a sum of hashes, so the names between two are listed again and checked, or else refused |

## The other limits

We went through the rest of `posix.md` and `run.md`. Each loss there comes with an error or ends the mount, and each other difference is an error, or is the platform's, but for [five that are now listed](../../docs/known-issues.md).
The worst is a raw `chown` on a placeholder. A placeholder would have to be something on which every call fails, and it is also the way back to the file's directory, so that would cost each new file a second descriptor. [112](112-six-small-wrong-answers.md) took them up.
