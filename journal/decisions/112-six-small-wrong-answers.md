# Six small wrong answers

[108](108-a-mode-that-the-kernel-is-seen-to-have.md#the-other-limits) found these by reading. The first four now have tests, which fail on the code before.

## A placeholder that nothing can change

A placeholder was an `O_PATH` descriptor of the file's directory, so a raw `fchownat` gave the directory away.

| Option, on paper but for the last | |
|---|---|
| An inode of the mount's own, beneath the directory | Every call could fail, `stat` too. But the kernel keeps no attributes of a leased directory, so reaching it costs a request for each file |
| The same, at the top of the mount | It is the wrong mount under a bind mount, and no way back to the file's name |
| A namespace's file in `/proc` | Immutable, but `stat` shows an empty regular file, which a program would believe |
| **`/proc/self`, and the directory at a high number** | Immutable even to root, and `stat` shows a directory on another device |

It costs five more system calls for each file that is opened through a ring. A program that only makes files of 100 bytes with two tags went from 5.8 to 7.6 µs of its own CPU for each
(five runs of 40,000, run alternately, in the tests' build). The machine was too busy to compare rates. Keeping one blank descriptor to copy would save part of that.

## A mount that is made read-only

| Option | |
|---|---|
| `statmount` before each call | Exact, but a call more each time, and a service's filter may kill for it |
| **The node polls the program's table of mounts** | Nothing for each file, and a thread for each ring. A gap remains until that thread has run |

Leases end only if a Shoal mount has become read-only, so a machine that mounts and unmounts all day loses no speed.

## Locks, and a `close` that isn't heard

Whether `close` sends a `FLUSH` is fixed as the file is opened, and nothing else tells that a duplicate was closed.

| Option | |
|---|---|
| Always flush | A request more for each file ingested |
| End the maker's locks at `RELEASE` | It comes late, or from a child, and could end a lock that was taken after the `close` |
| Refuse locks on every such file | That is how lock files are made |
| **Flush, until a thread has made 64 files and locked none. Then refuse** | Exact or refused. It costs each ingesting thread 64 requests |

## A seek to the start of a directory

It was wrong. POSIX gives up old places after `rewinddir`, but not after a `seekdir`, and the kernel sends the same request for both.
So each return to the start begins a round with numbers of its own, and four rounds are kept. A place from any other is refused.

## `FIONREAD`

It never showed 2⁶². The kernel subtracts the position and cuts the result to an `int`, which gives 0 or less. It sends no request, so nothing can be refused, and a paused daemon can't know the true size.
Other low bits would only give another wrong number. It is the platform's (`unasked_size`), and `passthrough_ll` gives it too, with `cache=never` or `auto`.

## A busy directory's time

The latest stamp was moved on by a hash of the others, which missed a slow clock's change once in 99,991. Now the last five digits of a stamp's nanoseconds count its changes, and the counts are added up.
The bytes on the disk are as before, and the time is at most 0.2 ms late.

**That is not quite exact.** The sum comes round after 100,000 changes, and a look misses them if there were exactly so many, all within the difference of the clocks.
A count that never comes round needs a field of its own. Or whoever reads the exact time could fold the stamps in, but then `stat` would write. [114](114-the-end-of-the-list.md#a-busy-directorys-time) has since added the field.
