"""A file of another file system, whose direct reads keep their pages pinned until a test lets them end."""

import ctypes
import os
import struct
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

LOOKUP, FORGET, GETATTR, OPEN, READ, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 26, 36, 42
DIRECT_IO, ENOSYS, DETACH = 1, 38, 2
libc = ctypes.CDLL(None)


def serve(at, arrived, released):
    """Every byte is an `x`."""
    set_death_signal, kill, device = 1, 9, os.open("/dev/fuse", os.O_RDWR)
    libc.prctl(set_death_signal, kill)
    assert libc.mount(b"held", at.encode(), b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device) == 0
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


class HeldReads:
    """One at a time, of 512 bytes."""

    def __init__(self):
        at, (self.arrived, arriving), (awaited, self.released) = tempfile.mkdtemp(), os.pipe(), os.pipe()
        # A new program has none of our files open or mapped.
        subprocess.Popen([sys.executable, "-B", __file__, at, str(arriving), str(awaited)], pass_fds=[arriving, awaited])
        os.close(arriving), os.close(awaited), os.read(self.arrived, 1)
        self.file, self.pool = os.open(f"{at}/source", os.O_RDONLY), ThreadPoolExecutor(1)
        assert libc.umount2(at.encode(), DETACH) == 0
        os.rmdir(at)
        # The kernel learns here that a `close` needn't wait for us.
        os.close(os.dup(self.file))

    def begin(self, view, then=lambda: None):
        """Returns once the first page is pinned. The reading thread calls `then` straight after its read."""
        self.reading = self.pool.submit(lambda: (os.preadv(self.file, [memoryview(view)[:512]], 0), then()))
        os.read(self.arrived, 1)

    def finish(self):
        os.write(self.released, b".")
        count, outcome = self.reading.result()
        assert count == 512
        return outcome


if __name__ == "__main__":
    serve(sys.argv[1], *map(int, sys.argv[2:]))
