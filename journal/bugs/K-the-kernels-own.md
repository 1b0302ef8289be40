# K1 to K5: wrong answers that are the kernel's own

No request reaches the daemon, or the protocol has no field for the answer. Nothing was changed for them. Each has a trial that runs its case of `limits.py`, and is expected to fail.
Entries [69](../decisions/069-where-it-ends.md#the-platforms) and [114](../decisions/114-the-end-of-the-list.md#sizes-out-of-step) have the runs on libfuse's own example, and [posix.md](../../docs/differences.md#limits-of-the-platform) has the change to Linux that would end each.

| | Trial | How it shows | Why no daemon can mend it |
|---|---|---|---|
| K1 | `sendfile-zeros` | `sendfile` gives zeros at the end of a file that its node is changing | It copies cached pages, which sends no request. Mended in Linux 6.12.124, but not in 7.3.0 |
| K2 | `directory-lock` | Two nodes both lock one directory | The kernel keeps locks on directories to itself |
| K3 | `unasked-size`, `sizes-out-of-step` | `FIONREAD` is wrong on a paused node, or differs between nodes during an append | It sends no request, and two kernels can't be given a size at one instant |
| K4 | `append-position` | The position after an append lacks other nodes' appends | The reply to a write has no offset |
| K5 | `unheard-umount` | `umount` of a mount that has a copy returns without saving | It sends no request. A local file system doesn't sync then either |

K5 has since been [narrowed](K5-umount-beside-a-copy.md).
