"""A file to which a store is sure to be lost. It was made immutable while the node that has it open for writing was paused."""

import fcntl
import os
import signal
import struct
import time

SET_FLAGS, IMMUTABLE = 0x40086602, 0x10


def set_flags(file, flags):
    fcntl.ioctl(file, SET_FLAGS, struct.pack("l", flags))


def doomed(here, there, node):
    """Gives a descriptor on each mount. `node` is the process of the first."""
    with open(f"{there}/file", "wb") as file:
        file.write(b"o" * 10_000)
    theirs = os.open(f"{there}/file", os.O_RDONLY)
    os.fsync(theirs)
    ours = os.open(f"{here}/file", os.O_RDWR)
    os.pread(theirs, 1, 0)
    os.kill(int(node), signal.SIGSTOP)
    try:
        time.sleep(0.1)
        set_flags(theirs, IMMUTABLE)
    finally:
        os.kill(int(node), signal.SIGCONT)
    assert os.pread(ours, 1, 0) == b"o"
    return ours, theirs
