# N16: a loop device's write fails at its image's former end

**How it showed.** One node had an image attached to a loop device, and another enlarged it. The first write into the new room gave `EIO` (`loop-file-grown-elsewhere`).

**Cause.** FUSE sends `RWF_APPEND` as a plain write at the kernel's size. So a write at a former end is refused with `EAGAIN` unless its call can be seen, and a loop device doesn't try again.
Probes (`former_ends.rs`) strike such ends off, but only for a handle whose *opener* was hidden. `losetup` can be seen; the kernel's worker that then writes can't.

| Option | Outcome |
|---|---|
| Probe for every handle that writes | Not built. It would cover all cases, but every growth of a shared file would wait for a probe on each writer's node |
| **A thread with `PF_KTHREAD` makes plain writes** | Whole, where the node is in the machine's PID namespace. Elsewhere such a thread is number 0 |
| **A handle gets probes from its first read or write by thread 0** | Covers the other namespaces, and any descriptor that was handed to a hidden program |

With both, the trial passes in a PID namespace (3 runs of 3, and 0 of 3 before) and outside one (1 of 1, and 0 of 1 before).

**What is left,** by reading. In a PID namespace, the write is still refused if the loop device has made no request at all before the file grew.
