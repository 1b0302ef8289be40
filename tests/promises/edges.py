"""Jobs for what the kernel works out from the size that it has, for direct reads into mappings, and for `df` after emptying."""

import contextlib
import errno
import fcntl
import mmap
import os
import resource
import struct
import tempfile
import time

import syscalls
from client import Failed, now
from jobs import empty, log, put, sync
from layout import LIMIT_BYTES, LIMITED, ROOM_NODES, SLOT_BYTES
from rivals import bursts, next_beat
from rooms import be_slow, look_at

FLOCK = "hhqqi4x"


def lengthen(c):
    """Only this client changes the size, which always rises. Nobody on its node has the file open."""
    be_slow(c)
    path = f"lengths/{c.node}"
    for _ in bursts():
        with c.call("set_size", sets={"size:" + path: (number := c.fresh())}):
            os.truncate(path, number)
        time.sleep(0.001)


def measure(c):
    path = f"lengths/{c.random.choice(ROOM_NODES)}"
    with contextlib.nullcontext(path) if path.endswith(c.node) else c.opened(path, os.O_RDONLY, keep=1) as it:
        for _ in bursts():
            with c.call("get_size") as call:
                call["saw"] = {"size:" + path: os.stat(it).st_size}


def lock_the_end(c):
    """Locks from the end of a log, and asks where that lock is. Its length tells it from any other."""
    path, _ = log(c)
    request = lambda kind, whence, length: struct.pack(FLOCK, kind, whence, 0, length, 0)  # noqa: E731
    with c.opened(path, os.O_WRONLY | os.O_APPEND, keep=0.97) as fd, c.opened(path, os.O_WRONLY | os.O_APPEND) as other:
        with c.call("lock_the_end", log=path) as call:
            fcntl.fcntl(fd, fcntl.F_OFD_SETLK, request(fcntl.F_WRLCK, os.SEEK_END, c.number))
            _, _, start, length, _ = struct.unpack(FLOCK, fcntl.fcntl(other, fcntl.F_OFD_GETLK, request(fcntl.F_WRLCK, os.SEEK_SET, 0)))
            fcntl.fcntl(fd, fcntl.F_OFD_SETLK, request(fcntl.F_UNLCK, os.SEEK_SET, 0))
            if length == c.number:
                call["end"] = start


def cross_limit(c):
    is_over = c.chance(0.3)
    with c.call("truncate", sets={"over:" + LIMITED: is_over}):
        os.truncate(LIMITED, 2 * LIMIT_BYTES * is_over)


def append_under_limit(c):
    """Whether it is refused shows which side of the limit the file's end is on."""
    resource.setrlimit(resource.RLIMIT_FSIZE, (LIMIT_BYTES, LIMIT_BYTES))
    with c.opened(LIMITED, os.O_WRONLY | os.O_APPEND, keep=0.97) as fd, c.call("append_under_limit") as call:
        try:
            syscalls.write(fd, b"x")
            call["saw"] = {"over:" + LIMITED: False}
        except OSError as error:
            if error.errno != errno.EFBIG:
                raise
            call["saw"] = {"over:" + LIMITED: True}


def local_source(c):
    if "source" not in c.state:
        with tempfile.NamedTemporaryFile(buffering=0) as file:
            file.write(struct.pack("Q", 2) * (SLOT_BYTES // 8)), os.fsync(file)
            c.state["source"] = os.open(file.name, os.O_DIRECT)
    return c.state["source"]


def read_directly(c):
    """At each beat, dirties new pages of a mapping and fills them from TMPDIR, which should be on a disk. Then saves them at once."""
    source, path, at = local_source(c), f"direct/{c.node}", next_beat(c) * SLOT_BYTES
    key, saves_by_file = f"bytes:{path}:{at}", c.chance(0.5)
    with c.opened(path, os.O_RDWR) as fd:
        with c.call("mmap", file=path):
            memory = mmap.mmap(fd, SLOT_BYTES, offset=at)
        with memory:
            with c.call("store", sets={key: 1}, file=path):
                memory[:] = struct.pack("Q", 1) * (SLOT_BYTES // 8)
            with c.call("store", how="direct read", sets={key: 2}, file=path):
                syscalls.whole(os.preadv(source, [memory], 0), memory)
            if saves_by_file:
                with c.call("fsync", flushes=path, saves="sync-saves"):
                    return os.fsync(fd)
    with c.opened("idle", os.O_RDONLY, keep=1) as fd, c.call("munmap, fsync", flushes=path, saves="sync-saves"):
        os.fsync(fd)


def disturb(c):
    """Has those pages written back during the read."""
    path, at, end = f"direct/{c.node}", next_beat(c) * SLOT_BYTES, now() + 3_000_000
    with c.opened(path, os.O_RDONLY, keep=1) as fd:
        while now() < end:
            look_at(c, fd, path, at, kind="bytes")


def look_back(c):
    """Seldom, so that a node has often died since."""
    path, last = f"direct/{c.random.choice(ROOM_NODES)}", next_beat(c) - 5
    with c.opened(path, os.O_RDONLY) as fd:
        for beat in range(max(0, last - 250), last):
            look_at(c, fd, path, beat * SLOT_BYTES, kind="bytes")


def free_bytes(c):
    with c.call("statfs"):
        found = os.statvfs(".")
    return found.f_bavail * found.f_frsize


def fill_and_await(c):
    """Nobody else takes space. Small files take the last of it and are deleted, and `df` must then show that."""
    empty(c)
    with contextlib.suppress(Failed):
        while free_bytes(c) > 8 << 20:
            with c.call("fill"), open(f"copies/{c.fresh()}", "xb") as ballast:
                ballast.write(c.random.randbytes(1 << 20))
            sync(c)
    before = free_bytes(c)
    with contextlib.suppress(Failed), c.call("fill"):
        while True:
            c.board.begin(c.number), put(f"fill/{c.fresh()}", c.random.randbytes(500))
    sync(c), empty(c), sync(c)
    with c.call("await_space", limit_s=20, before=before) as call:
        while now() < call["t0"] + 30e9:
            found = os.statvfs(".")
            call["free"] = found.f_bavail * found.f_frsize
            if call["free"] >= before * 0.7:
                break
            c.board.begin(c.number), time.sleep(0.1)
