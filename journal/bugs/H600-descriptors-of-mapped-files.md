# H600: mapped files use up a node's descriptors

It came with [the hidden mount](../decisions/pages-on-a-hidden-mount.md), and an independent check found it.

Each mapped file takes one descriptor, and two more, for a pipe, while it has suspect pages. With a limit of 1,024, 800 small files with one store each made `syncfs` give `EIO`,
though nothing was lost, and at 995 every `open` gave `ENFILE`. The former design did 1,500 with no error. With a limit of 20,000, 8,000 files took 11,600 descriptors, and the `syncfs` left 1,442 threads.

| Option | Outcome |
|---|---|
| Raise the limit to `fs.nr_open` | That needs `CAP_SYS_RESOURCE`, and had no effect where it was tried. It has gone |
| Close idle twins, and open them again | By reading, a deadlock: `cachestat` needs the descriptor on the very thread that would answer that `open`. And a write-back needs a description that stays |
| Keep the description by a mapping | By reading, a killed node would wait in `munmap` for write-backs that only it can answer |
| One pipe for many files' suspects | A pipe is a queue, so each look at one file would move the others' pages. And it does nothing for the twins |
| **Send idle descriptors to a socket,** 32 at a time, and such sockets to others | One small type serves twins and pipes. Fetching never waits, and root may have any number in flight |

Each level keeps an eighth of the limit open, so with 1,024 three levels hold over 100,000. A socket is read by `MSG_PEEK`, since a plain read closes the descriptors that don't fit.
Sockets are packed only with their own level: in one queue they would form a chain as long as the number of files, and fetching the oldest would open it all.

The threads came from two places. Thousands of files' tasks each saw a free tester before any had taken one, and each write-back took a thread for its `splice`. Both now take a permit first.

The trial is `more-mapped-files-than-descriptors`. With 3,000 files the node had 90 threads after the `syncfs`; the build before failed at the 997th. **It costs** a mutex for each use of a pipe. The kernel's memory is as before: about 10 KiB for each pipe, for the 5 s until its test.
