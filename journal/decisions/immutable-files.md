# `chattr +i`

**The problem.** Raw data had only its mode to protect it, which root, the owner and `rm` all pass.

## Where to refuse

FUSE passes the `ioctl` on, but sets no `S_IMMUTABLE`, and other nodes' kernels would not hear of it anyway. So the node refuses.

| Option | Verdict |
|---|---|
| In each way in | Mount, rings, bulk tags, library: one would be forgotten |
| In `File::store` | Also stops relabelling for quotas, and moving or releasing blocks, which raw data needs most |
| In `store`, if `ctime` differs | Two changes can fall in one tick |
| **Where a change takes its `ctime`** | Chosen: `File::touch`, and `stamp` for directories. The inode is locked and decoded there already |

The flag is a field of the inode's tail, so other inodes gain no byte, and no call gains a request.

## Mappings

ext4 refuses a store at its write fault. We hear of none: a page is read once and may then be stored to freely.

| Option | Verdict |
|---|---|
| Refuse the write-back | Loses a store that the program saw succeed |
| `SIGBUS` for faults through a descriptor that could store | Kills programs that only read. And pages that another mapping has read in take no fault |
| Let those stores through | Not immutable |
| **`ETXTBSY` while any node has it open with `O_RDWR`** | Chosen. It reuses the question that `execve` asks. `O_WRONLY` can't be mapped, so it gets `EPERM` at the write |

An `open` can come after its node has answered and before the flag is set. For `execve`, writers ask back, but here the setter may have finished by then. So the setter first leaves a number in the inode, an opener that finds one clears it, and the flag is set only in place of that number. One that a crash leaves behind protects nothing and harms nothing.
A node without a lease isn't asked. Its write-back is refused, its `msync` fails, and its pages are dropped.

The kernel checks `CAP_LINUX_IMMUTABLE` only if the flags differ from those that it has just read. Another node can set the flag in between, so the mount checks again.
