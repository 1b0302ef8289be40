# A cluster on one machine, with no supervisor

**The problem.** Tests kill and pause any process of `shoal up`, at any moment, and then rely on `ps`, `restart` and
`down`. Those must not hang on the fault that they are there to repair, and must not cause a loss of their own.

**What we chose.** There is no supervisor: it would be one more process to kill. Each process holds a POSIX lock on its
own pid file and notes there whether it is ready and in which term it leads. So `ps` asks nobody, a reused pid or a
zombie is never taken for alive, and a process started twice runs once. `kill -9` returns before its victim is dead,
so a pending SIGKILL in `/proc` counts as dead too. Each cluster draws a loopback address of its own, so that a dead
process's port is still free when it comes back. The cost: `ps` reports what a server believes, not what the disk says.

On 32 cores that were busy with other work, one run each:

| | 240 mounts | 1,000 mounts |
|---|---|---|
| `up` | 1.5 s | 5.6 s |
| `up` after `kill -9` of everything | | 5.2 s |
| `down` | 0.4 s | 1.2 s |

**A failure: `syncfs` saved nothing.** The first mount asked for `FUSE_HAS_SYNCFS`, which Linux 7.3 didn't offer. The test
that kills a node after each form of sync lost its file. Root now mounts as `fuseblk`, on an empty loop device. With a
plain mount, `up` took 1.1 s and 3.9 s. The kernel keeps the unused loop devices afterwards.

**A dead mount is never simply cleared.** Between unmounting and mounting, a program that retries would write and sync
on the bare directory, and believe it. The new mount is put *beneath* the dead one, which is then taken away (Linux 6.5
and later). Four writers that retried without a pause, through 119 rounds of killing and restarting up to three
processes, lost none of 3,386 synced files.

**A wrong guess: that huge pages were the danger to memory.** Anonymous memory of an idle mount process, measured with an
empty file system behind it:

| mimalloc | |
|---|---|
| Without huge pages | 18.5 MiB |
| With huge pages, and blocks of 16 MiB and more straight from the kernel | 4.9 MiB |
| Without huge pages, and those blocks straight from the kernel | 1.5 MiB |

`fuser` asks for a zeroed buffer of 16 MiB twice, and mimalloc reused the first for the second, zeroing all of it by hand.
With the real node an idle mount has 1.9 MiB, so a thousand take 2 GiB instead of 18.
