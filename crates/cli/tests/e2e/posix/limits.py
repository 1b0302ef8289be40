#!/usr/bin/env python3
"""The wrong answers that Linux gives by itself, on any FUSE file system (docs/internals/posix.md, "Limits of the platform").

    limits.py MOUNT_A PID_A MOUNT_B PID_B [CASE ...]

Run it as root, on two mounts of one volume and with their daemons' process numbers. It pauses those for a while.
For each case it says whether the answer was wrong. It is no test: a later kernel may be right.
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import random
import signal
import sys
import tempfile
import termios
import threading
import time

import aio
from held_reads import HeldReads

A, PID_A, B, PID_B, *WANTED = sys.argv[1:]
libc = ctypes.CDLL(None)


def opened(mount, flags=os.O_RDWR):
    return os.open(f"{mount}/{scratch}/file", flags | os.O_CREAT)


@contextlib.contextmanager
def suspended(pid, with_children=True):
    """With its children, of which Shoal's warden is one."""
    pids = [int(pid)]
    for process in filter(str.isdigit, os.listdir("/proc") * with_children):
        with contextlib.suppress(OSError), open(f"/proc/{process}/stat") as stat:
            pids += [int(process)] * (stat.read().rsplit(")", 1)[1].split()[1] == pid)
    try:
        [os.kill(pid, signal.SIGSTOP) for pid in pids], time.sleep(0.2)
        yield
    finally:
        [os.kill(pid, signal.SIGCONT) for pid in pids]


def started(call, *arguments):
    (thread := threading.Thread(target=call, args=arguments)).start()
    return thread


def sendfile_zeros():
    def repeat(change):
        file = opened(A, os.O_WRONLY | os.O_APPEND)
        while time.time() < until and not found:
            change(file)

    def send(_):
        file, sink = opened(A, os.O_RDONLY), os.memfd_create("sink")
        for _ in range(100):
            os.lseek(sink, 0, os.SEEK_SET)
            with contextlib.suppress(BlockingIOError):
                found.extend([True] * (0 in os.pread(sink, os.sendfile(sink, file, 0, 1 << 16), 0)))
        os.close(file), os.close(sink)

    until, found = time.time() + 30, []
    changes = [lambda file: os.write(file, b"x" * random.randrange(1, 3000)), send, send, send]
    changes.append(lambda file: (time.sleep(random.random() / 300), os.ftruncate(file, 0)))
    [thread.join() for thread in [started(repeat, change) for change in changes]]
    return bool(found)


def suspended_mapping():
    os.write(theirs := opened(B), b"old"), os.fsync(theirs)
    view = mmap.mmap(opened(A, os.O_RDONLY), 3, mmap.MAP_PRIVATE, mmap.PROT_READ)
    view[:]
    with suspended(PID_A):
        os.pwrite(theirs, b"new", 0)
        return view[:] == b"old"


def multiplied_mapping():
    """Shoal waits for its warden here. It takes 2 GB for page tables. Only the daemon is paused, and it hears of none but the first mapping."""
    size, populate_read = 64 << 20, 22
    os.ftruncate(theirs := opened(B), size), os.pwrite(theirs, b"old", size - 3), os.fsync(theirs)
    view = mmap.mmap(opened(A, os.O_RDONLY), size, mmap.MAP_PRIVATE, mmap.PROT_READ)
    view.madvise(populate_read)
    address = next(int(line.split("-")[0], 16) for line in open("/proc/self/maps") if f"{scratch}/file" in line)
    # With an old size of 0 `mremap` copies only shared mappings, but this flag leaves any in place.
    libc.mremap.restype, may_move_and_keep = ctypes.c_void_p, 1 | 4
    length, copies = ctypes.c_size_t(size), []
    for _ in range(16000):
        copies.append(libc.mremap(ctypes.c_void_p(address), length, length, may_move_and_keep, None))
        view.madvise(populate_read)
    with suspended(PID_A, with_children=False):
        os.pwrite(theirs, b"new", size - 3)
        found = []
        started(lambda: found.append(libc.memcmp(ctypes.c_void_p(copies[-1] + size - 3), b"old", 3))).join(1)
        return found == [0]


def read_into_mapping():
    """The other mount takes the page while the read has it pinned, and looks again as soon as that has returned."""
    os.write(file := opened(A), bytes(4096))
    view, theirs, source = mmap.mmap(file, 4096), opened(B), HeldReads()
    source.begin(view, lambda: os.pread(theirs, 1, 0))
    os.pread(theirs, 1, 0)
    return source.finish() != b"x"


def store_after_read_into_mapping():
    """The page comes back during that read, and its first byte is then given its old value. The others must be the read's."""
    os.write(file := opened(A), bytes(4096))
    view, theirs, source = mmap.mmap(file, 4096), opened(B), HeldReads()
    source.begin(view, lambda: view.write_byte(0))
    os.pwrite(theirs, b"b", 3000), os.fstat(file)
    view[3001] = 1
    source.finish(), os.fsync(file)
    return os.pread(theirs, 2, 0) != b"\0x"


def append_position():
    ours = opened(A, os.O_WRONLY | os.O_APPEND)
    os.write(opened(B, os.O_WRONLY | os.O_APPEND), b"first"), os.write(ours, b"second")
    return os.lseek(ours, 0, os.SEEK_CUR) != 11


def hidden_noappend():
    """Only if the daemon can't see us, as when it is in a process namespace of its own."""
    ours = opened(A, os.O_WRONLY | os.O_APPEND)
    os.write(theirs := opened(B), b"first"), os.pwritev(ours, [b"F"], 0, aio.RWF_NOAPPEND)
    return os.pread(theirs, 9, 0) != b"First"


def directory_lock():
    try:
        for mount in A, B:
            fcntl.flock(os.open(f"{mount}/{scratch}", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def old_parent():
    os.makedirs(f"{A}/{scratch}/old/moved"), os.mkdir(f"{A}/{scratch}/new")
    moved = os.open(f"{A}/{scratch}/old/moved", os.O_RDONLY)
    os.rename(f"{B}/{scratch}/old/moved", f"{B}/{scratch}/new/moved")
    return os.stat("..", dir_fd=moved).st_ino != os.stat(f"{A}/{scratch}/new").st_ino


def unasked_size():
    """Here it is 0 from a kernel that hasn't heard of the append, and from one that has been told 2⁶²."""
    ours, theirs = opened(A, os.O_RDONLY), opened(B, os.O_WRONLY | os.O_APPEND)
    with suspended(PID_A, with_children=False):
        os.write(theirs, b"more")
        return int.from_bytes(fcntl.ioctl(ours, termios.FIONREAD, bytes(4)), sys.byteorder) != 4


def sizes_out_of_step():
    """`FIONREAD` on one mount, and then on the other, while a third descriptor appends."""

    def size(file):
        return int.from_bytes(fcntl.ioctl(file, termios.FIONREAD, bytes(4)), sys.byteorder)

    files, until = [opened(mount, os.O_RDONLY) for mount in (A, B)], time.time() + 10
    if (appender := os.fork()) == 0:
        file = opened(B, os.O_WRONLY | os.O_APPEND)
        while True:
            os.write(file, b"x")
    is_wrong = False
    while time.time() < until and not is_wrong:
        files.reverse()
        is_wrong = size(files[0]) > size(files[1])
    os.kill(appender, signal.SIGKILL), os.waitpid(appender, 0)
    return is_wrong


def unheard_umount():
    """Unmounts a copy of the mount, in a namespace of its own. To the kernel the first is no different."""

    def unmount():
        new_namespace, all_private = 0x20000, 0x44000
        assert libc.unshare(new_namespace) == 0 and libc.mount(None, b"/", None, all_private, None) == 0
        results.append(libc.umount2(os.path.abspath(A).encode(), 0))

    os.write(file := opened(A), b"unsaved"), os.close(file)
    with suspended(PID_A):
        results = []
        started(unmount).join(1)
        return results == [0]


def late_timeout():
    """A lookup's caller gets no processor for eight seconds, and its daemon is paused soon after it has answered."""

    def child(priority, call):
        if (pid := os.fork()) == 0:
            os.sched_setaffinity(0, core), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))
            os._exit(call())
        return pid

    def hog():
        until = time.monotonic() + 8
        while time.monotonic() < until:
            pass
        return 0

    core = [max(os.sched_getaffinity(0))]
    # So that the directory is at rest, and the lookup is the only request.
    os.fsync(theirs := opened(B)), time.sleep(3), os.stat(f"{A}/{scratch}/.")
    with suspended(PID_A):
        caller = child(1, lambda: os.stat(opened(A, os.O_PATH)).st_mode & 0o777 != 0o600)
        time.sleep(0.1)
        hogging = child(2, hog)
        time.sleep(0.1)
    time.sleep(0.5)
    with suspended(PID_A):
        os.fchmod(theirs, 0o600)
        was_in_time = os.waitpid(hogging, os.WNOHANG)[0] == 0
        # A caller that asks the daemon again is still waiting after this.
        was_in_time and os.waitpid(hogging, 0), time.sleep(0.5)
    return bool(os.waitpid(caller, 0)[1]) and was_in_time


CASES = [sendfile_zeros, read_into_mapping, store_after_read_into_mapping]
CASES += [append_position, hidden_noappend, directory_lock, old_parent]
for case in [*CASES, unasked_size, sizes_out_of_step, unheard_umount, late_timeout, multiplied_mapping, suspended_mapping]:
    if case.__name__ in WANTED or not WANTED:
        scratch = os.path.basename(tempfile.mkdtemp(dir=A))
        try:
            print(f"{case.__name__}: {'WRONG' if case() else 'right'}", flush=True)
        except OSError as error:
            print(f"{case.__name__}: refused ({error.strerror})", flush=True)
        # A child that inherited these would wait for a paused daemon as it ended.
        os.closerange(3, 1024)
