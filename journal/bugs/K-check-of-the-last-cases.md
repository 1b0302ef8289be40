# An independent check of the last losses and wrong answers

Each case was to be mended, made an error, or shown to be the platform's. A check that wrote none of the code tried to refute each argument:
is there a fix or an error that breaks no ordinary program, and adds no new way of watching callers? It read the fixes and the changed tests.
Of the demonstrations on the minimal daemon it repeated those for `getcwd`, and read the output of those for writes, locks and `FIONREAD`. The rest is by reasoning.

| Bug | Case | Verdict |
|---|---|---|
| W20 | An unseen `RWF_NOAPPEND` at an end that has moved | Stands: its request has the same bytes as a plain append's |
| W321 | An unseen lock through a descriptor that only appends | **Refuted.** A lock on the whole file covers whatever was meant, so only other ranges need be refused. They now get `ENOLCK`, unless a `stat` or another refusal on that node overtakes them. That race is ours, and is left |
| | Far beyond the end in an outage, or near the endless size by chance | Stands |
| W411 | The node has no way to the file | Stands, as K3 |
| W25 | During the change; with no lease; with no path | Stands. The detour by a long path fails lone programs at every rename |
| | After a change by the library, or beside the node's own `rmdir` | Our own doing, and mended |
| | Two nodes rename at once | Stands, but not for the reason first given. A retry could be held for its turn before it takes the parent's lock, though only by recognising its thread |
| W142 | The moment | Stands, also where names have timeouts |
| L600 | A read that outlasts its watch | Our own bound, and now an error. The instant between copying a page and letting go of it stands, and is silent |
| | A store of the old byte | Stands: no daemon can tell the two histories apart |
| | Another node's `write` of the old byte | **Accepted only as a consequence of K6.** To let every write after the drop win is always a legal order. That takes a list of written bytes which travels with the lock and survives crashes, and isn't built |
| W600 | A `splice` that stops short | A legal short count, and so H210. Its new `EINTR` made tests blind that go through Python's retry; they were changed |
| W23 | Stopped and cut off; every guard killed; evicted | Stands |
| | Stopped beyond `absence_timeout`; the unseen setter and seeker | **Refuted.** These ended by our own timers, while the leader or the node knew that the kernel was alive. They are mended, and their trials passed here. The price is waits without a limit, H623 and H624 |

The same check tried to break witnesses on Ceph, and found [two losses](L610-L611-further-disks-and-claims.md).
