"""A mount makes its kernel look at a file through the mount itself. Root can't always do that in the usual way."""

import contextlib
import os
import signal
import subprocess

from cluster import *
from ends import ways_to_read
from pages import paused
from sizes import append, by_sendfile

A, B = M[0], M[-1]


@contextlib.contextmanager
def mount_as_in_a_container():
    os.mkdir(mount := os.path.abspath("own"))
    command = f"setpriv --bounding-set -dac_read_search shoal mount {mount} --background --config D/shoal.toml --log-file log"
    node = int(subprocess.check_output(command.split()))
    try:
        yield mount, node
    finally:
        os.kill(node, signal.SIGTERM), os.kill(node, signal.SIGCONT)
        eventually(lambda: mount.encode() not in read("/proc/self/mountinfo"))


def lapse(node, file):
    """Its warden then has made the file endless."""
    os.fsync(file)
    with paused(node):
        append(f"{A}/log", b"second")
    os.stat(f"{A}/log"), os.pread(file, 1, 0)


def a_root_that_may_not_open_by_handle_says_so_and_gives_no_zeros():
    write(f"{A}/log", b"first")
    with mount_as_in_a_container() as (mount, node):
        file = os.open(f"{mount}/log", os.O_RDWR | os.O_APPEND)
        lapse(node, file)
        same(by_sendfile(file, 0), b"firstsecond")
        lapse(node, file)
        # `EINTR` promises that the same call works next time. Python would make it for ever.
        if libc.write(file, b"third", 5) < 0:
            same((ctypes.get_errno(), libc.write(file, b"third", 5)), (errno.EINTR, 5))
        same((os.lseek(file, 0, os.SEEK_CUR), read(f"{A}/log")), (22, b"firstsecondsecondthird"))
        assert b"CAP_DAC_READ_SEARCH" in read("log")


def a_mount_that_has_been_detached_still_takes_in_owners_and_sizes():
    write(f"{A}/log", b"first")
    node, ways, file = pid_of("node-1"), ways_to_read(B), os.open(f"{B}/log", os.O_RDWR | os.O_APPEND)
    checked(libc.umount2(B.encode(), 2))
    for owner in 1001, 1002:
        os.chown(f"{A}/log", owner, owner)
        with user(owner):
            os.fchmod(file, 0o666)
    lapse(node, file)
    same({name: way() for name, way in ways.items()}, dict.fromkeys(ways, b"second"))
    os.write(file, b"third")
    same((os.lseek(file, 0, os.SEEK_CUR), read(f"{A}/log")), (16, b"firstsecondthird"))
