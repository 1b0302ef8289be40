"""A file of another file system, whose direct reads keep their pages pinned until a test lets them end."""

import os
import struct
import tempfile
from concurrent.futures import ThreadPoolExecutor

from cluster import Child, checked, libc, same

LOOKUP, FORGET, GETATTR, OPEN, READ, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 26, 36, 42
DIRECT_IO, ENOSYS, DETACH = 1, 38, 2


def serve(at, arrived, released):
    """Every byte is an `x`."""
    arrived, released, device = os.open(arrived, os.O_RDWR), os.open(released, os.O_RDWR), os.open("/dev/fuse", os.O_RDWR)
    checked(libc.mount(b"held", at.encode(), b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device))
    os.write(arrived, b".")
    while True:
        try:
            request = os.read(device, 1 << 20)
        except OSError:
            return
        _, kind, serial, ino = struct.unpack_from("IIQQ", request)
        ino = 2 if kind == LOOKUP else ino
        attributes = struct.pack("6Q10I", ino, 1 << 30, *[0] * 7, 0o40755 if ino == 1 else 0o100644, 1, 0, 0, 0, 4096, 0)
        error, answer = 0, b""
        if kind in (FORGET, BATCH_FORGET, INTERRUPT):
            continue
        elif kind == INIT:
            answer = struct.pack("4I2HI", 7, 31, 0, 0, 0, 0, 4096).ljust(64, b"\0")
        elif kind == LOOKUP:
            answer = struct.pack("4Q2I", ino, 0, 3600, 3600, 0, 0) + attributes
        elif kind == GETATTR:
            answer = struct.pack("Q2I", 3600, 0, 0) + attributes
        elif kind == OPEN:
            answer = struct.pack("Q2I", 0, DIRECT_IO, 0)
        elif kind == READ:
            os.write(arrived, b"."), os.read(released, 1)
            answer = b"x" * struct.unpack_from("I", request, 56)[0]
        else:
            error = ENOSYS
        os.write(device, struct.pack("IiQ", 16 + len(answer), -error, serial) + answer)


def serve_until_orphaned(*arguments):
    set_death_signal, kill = 1, 9
    checked(libc.prctl(set_death_signal, kill))
    serve(*arguments)


class HeldReads:
    """One at a time, of 512 bytes."""

    def __init__(self):
        top = tempfile.mkdtemp(dir=".")
        at, *pipes = f"{top}/mount", f"{top}/arrived", f"{top}/released"
        os.mkdir(at), [os.mkfifo(pipe) for pipe in pipes]
        self.arrived, self.released = (os.open(pipe, os.O_RDWR) for pipe in pipes)
        Child(serve_until_orphaned, at, *pipes)
        os.read(self.arrived, 1)
        self.file, self.pool = os.open(f"{at}/source", os.O_RDONLY), ThreadPoolExecutor(1)
        checked(libc.umount2(at.encode(), DETACH))
        # The kernel learns here that a `close` needn't wait for us.
        os.close(os.dup(self.file))

    def begin(self, view, then=lambda: None):
        """Returns once the first page is pinned. The reading thread calls `then` straight after its read."""
        self.reading = self.pool.submit(lambda: (os.preadv(self.file, [memoryview(view)[:512]], 0), then()))
        os.read(self.arrived, 1)

    def finish(self):
        os.write(self.released, b".")
        count, outcome = self.reading.result()
        same(count, 512)
        return outcome
