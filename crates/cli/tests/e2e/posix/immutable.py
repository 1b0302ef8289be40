"""`chattr +i`, which one node sets and all obey."""

import contextlib
import fcntl
import mmap
import os
import signal
import struct
import subprocess
import sys

from cluster import (
    KEEP_SIZE,
    PUNCH_HOLE,
    RENAME_EXCHANGE,
    Child,
    M,
    eventually,
    fails,
    fallocate,
    kill_leader,
    pause,
    pid_of,
    processes,
    read,
    rename,
    same,
    shoal,
    user,
    write,
)

SET_FLAGS = 0x40086602
IMMUTABLE, APPEND_ONLY = 0x10, 0x20


def set_flags(path, flags):
    fd = os.open(path, os.O_RDONLY)
    try:
        fcntl.ioctl(fd, SET_FLAGS, struct.pack("l", flags))
    finally:
        os.close(fd)


def is_immutable(path):
    return "i" in subprocess.check_output(["lsattr", "-d", path], text=True).split()[0]


def is_refused(*command):
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert ended.returncode != 0 and "not permitted" in ended.stderr, ended


def no_call_on_any_node_changes_a_file_or_a_directory():
    os.mkdir(f"{M[0]}/dir")
    for name in ["file", "other", "dir/inside"]:
        write(f"{M[0]}/{name}", b"raw" * 5000)
    os.setxattr(f"{M[0]}/file", "user.tag.k", b"v")
    writers = [os.open(f"{mount}/file", os.O_WRONLY | flag) for mount in M for flag in [0, os.O_APPEND]]
    with open(f"{M[1]}/file", "rb") as file:
        shown = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    subprocess.run(["chattr", "+i", f"{M[0]}/file", f"{M[0]}/dir"], check=True)
    before = [os.stat(f"{M[0]}/{name}").st_ctime_ns for name in ["file", "dir"]]
    same(shown[:3], b"raw")
    kill_leader()

    for fd in writers:
        for call in [(os.write, b"x"), (os.ftruncate, 1), (fallocate, PUNCH_HOLE | KEEP_SIZE, 0, 8192), (fallocate, 0, 0, 99999)]:
            with fails("EPERM"):
                call[0](fd, *call[1:])
        os.fsync(fd)
    for mount in M:
        os.chdir(mount)
        same([is_immutable(name) for name in ["file", "dir", "other"]], [True, True, False])
        calls = [(os.open, "file", flags) for flags in [os.O_WRONLY, os.O_RDWR, os.O_TRUNC]]
        calls += [(os.truncate, "file", 0), (os.unlink, "file"), (os.link, "file", "new"), (os.rename, "other", "file")]
        calls += [(write, "dir/new"), (os.mkdir, "dir/new"), (os.link, "other", "dir/new"), (os.rename, "other", "dir/new")]
        calls += [(os.unlink, "dir/inside"), (os.rename, "dir/inside", "new"), (os.open, "dir", os.O_TMPFILE | os.O_RDWR), (os.rmdir, "dir")]
        for name in ["file", "dir"]:
            calls += [(os.chmod, name, 0o777), (os.chown, name, 1, 1), (os.utime, name), (os.rename, name, "new")]
            calls += [(os.setxattr, name, "user.tag.k", b"w"), (rename, "other", name, RENAME_EXCHANGE)]
        for call in [*calls, (os.removexattr, "file", "user.tag.k")]:
            print(call)
            with fails("EPERM"):
                call[0](*call[1:])
        is_refused("shoal", "tag", "set", "k=w", "--", "file")
        is_refused("shoal", "tag", "rm", "k", "--", *["file"] * 2000)
        write("dir/inside", b"its own contents aren't protected")
        same((read("file"), shown[:], os.getxattr("file", "user.tag.k"), os.listdir("dir")), (b"raw" * 5000, b"raw" * 5000, b"v", ["inside"]))
        same([os.stat(name).st_ctime_ns for name in ["file", "dir"]], before)

    os.chown("other", 1000, 1000)
    with user(1000), fails("EPERM"):
        set_flags("other", IMMUTABLE)
    with fails("ENOTSUP"):
        set_flags("other", IMMUTABLE | APPEND_ONLY)
    assert not is_immutable("other")
    subprocess.run(["chattr", "-i", "file", "dir"], check=True)
    os.write(writers[0], b"new")
    os.rename(f"{M[0]}/file", f"{M[0]}/dir/new")
    same(shown[:6], b"newraw")


def a_file_that_could_be_stored_to_is_busy():
    write(f"{M[0]}/file", bytes(4096))
    for mount in M:
        with open(f"{mount}/file", "r+b") as file:
            with fails("ETXTBSY"):
                set_flags(f"{M[0]}/file", IMMUTABLE)
            mapping = mmap.mmap(file.fileno(), 0)
        with fails("ETXTBSY"):
            set_flags(f"{M[0]}/file", IMMUTABLE)
        mapping[0] += 1
        mapping.close()
        set_flags(f"{M[0]}/file", IMMUTABLE)
        set_flags(f"{M[1]}/file", 0)
    same(read(f"{M[0]}/file")[0], 2)

    # Whoever wins, no store is lost, and none is made while the flag is set.
    def store():
        count = 2
        while not os.path.exists("enough"):
            with contextlib.suppress(PermissionError), open(f"{M[1]}/file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
                same(struct.unpack_from("<Q", mapping), (count,))
                struct.pack_into("<Q", mapping, 0, count := count + 1)
            os.stat(f"{M[0]}/file")
        return count

    storer = Child(store)
    for _ in range(100):
        try:
            set_flags(f"{M[0]}/file", IMMUTABLE)
        except OSError as error:
            same(error.strerror, "Text file busy")
        else:
            same(len({read(f"{mount}/file") for mount in M * 3}), 1)
            set_flags(f"{M[0]}/file", 0)
    write("enough")
    same(storer.result(), struct.unpack_from("<Q", read(f"{M[0]}/file"))[0])


def a_store_on_a_node_that_was_not_heard_is_refused_at_its_sync():
    write(f"{M[0]}/file", b"raw")
    node = pid_of("node-1")
    with open(f"{M[1]}/file", "r+b") as file:
        read(f"{M[0]}/file")
        pause(node)
        try:
            set_flags(f"{M[0]}/file", IMMUTABLE)
        finally:
            os.kill(node, signal.SIGCONT)
        same(read(f"{M[1]}/file"), b"raw")
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"new"
            try:
                mapping.flush()
            except OSError:
                same([read(f"{mount}/file") for mount in reversed(M)], [b"raw"] * 2)
            else:
                raise AssertionError("the store was called saved")
        with contextlib.suppress(OSError):
            file.close()
    # It would tell of the loss once more as it stopped.
    os.kill(node, signal.SIGKILL)
    eventually(lambda: not all(process["alive"] for process in processes()))
    shoal("restart", "--dir", "D", "node-1")


PROGRAM = """
import os, sys
from cluster import fails, write
os.chdir(sys.argv[1])
for number in range(200):
    write(str(number))
fd = os.open("open", os.O_RDWR | os.O_CREAT | os.O_EXCL)
os.write(fd, b"raw")
input("ready\\n")
for call in [(write, "199"), (os.chmod, "199", 0o600), (write, "new"), (os.mkdir, "new"), (os.rename, "199", "new")] * 30:
    with fails("EPERM"):
        call[0](*call[1:])
"""


def a_program_under_shoal_run_is_refused_too():
    for index, mount in enumerate(M):
        os.mkdir(f"{M[0]}/{index}")
        command = ["shoal", "run", "--", sys.executable, "-Buc", PROGRAM, f"{M[0]}/{index}"]
        program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        same(program.stdout.readline(), b"ready\n")
        with fails("ETXTBSY"):
            set_flags(f"{mount}/{index}/open", IMMUTABLE)
        set_flags(f"{mount}/{index}/199", IMMUTABLE)
        set_flags(f"{mount}/{index}", IMMUTABLE)
        program.communicate(b"\n")
        same((program.returncode, read(f"{M[1]}/{index}/open"), len(os.listdir(f"{M[1]}/{index}"))), (0, b"raw", 201))
