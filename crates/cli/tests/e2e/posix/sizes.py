"""The calls that go by the kernel's own idea of a file's size. Nothing here may `stat` on `B`, which would refresh it."""

import ctypes
import fcntl
import mmap
import os
import random
import signal
import time

from cluster import M, Child, checked, eventually, fallocate, kill_leader, libc, on_every_node, pause, pid_of, read, same, status, write

A, B = M[:2]
APPEND = 5005
RWF_NOAPPEND = 0x20
libc.mmap.restype = ctypes.c_void_p


def by_copy(fd, offset):
    with open(f"{B}/copy", "w+b", buffering=0) as copy:
        return os.pread(copy.fileno(), os.copy_file_range(fd, copy.fileno(), 1 << 20, offset), 0)


def send_once(sink, fd, offset, count):
    """Python's own call hides `EINTR`."""
    sent = libc.sendfile(sink, fd, ctypes.byref(ctypes.c_long(offset)), ctypes.c_size_t(count))
    checked(min(sent, 0))
    return sent


def by_sendfile(fd, offset):
    out, into = os.pipe()
    with open(out, "rb") as pipe:
        send_once(into, fd, offset, 1 << 15)
        os.close(into)
        return pipe.read()


def by_mapping(fd, offset):
    """A page that the kernel takes to be past the end kills us."""
    size, start = ctypes.c_size_t(1 << 24), ctypes.c_long(0)
    address = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, fd, start)
    found = ctypes.string_at(address + offset, APPEND)
    checked(libc.munmap(ctypes.c_void_p(address), size))
    return found


def append(path, data):
    with open(path, "ab", buffering=0) as file:
        file.write(data)


def incarnations():
    return {member["incarnation"] for member in status()["members"]}


def each_way_sees_appends(fd):
    for way in [by_copy, by_sendfile, by_mapping] * 5:
        end, data = os.stat(f"{A}/log").st_size, os.urandom(APPEND)
        append(f"{A}/log", data)
        same(way(fd, end), data)


def an_open_file_ends_where_other_nodes_left_it():
    write(f"{A}/log")
    read(f"{B}/log")
    # The writer has now been told that nobody has it open.
    append(f"{A}/log", b"first")
    append(f"{A}/log", b"second")
    fd = os.open(f"{B}/log", os.O_RDONLY)
    each_way_sees_appends(fd)
    kill_leader()
    each_way_sees_appends(fd)

    with open(f"{A}/log", "r+b", buffering=0) as file:
        for grow in [file.truncate, lambda size: fallocate(file.fileno(), 0, 0, size)]:
            end = os.fstat(file.fileno()).st_size
            grow(end + 10)
            same(by_copy(fd, end), bytes(10))


def misses_an_append_while_fenced(recover):
    write(f"{A}/log", b"first")
    fd = os.open(f"{B}/log", os.O_RDONLY)
    node, before = pid_of("node-1"), incarnations()
    pause(node)
    append(f"{A}/log", b"second")
    append(f"{A}/log", b"third")
    os.kill(node, signal.SIGCONT)
    recover(fd)
    same(by_copy(fd, 11), b"third")
    same(len(incarnations() - before), 1)
    each_way_sees_appends(fd)


def a_node_that_was_fenced_follows_its_open_files_again():
    misses_an_append_while_fenced(lambda fd: eventually(lambda: by_copy(fd, 11) == b"third"))


def a_lock_waits_for_a_fenced_node_to_catch_up():
    misses_an_append_while_fenced(lambda fd: fcntl.flock(fd, fcntl.LOCK_SH))


def what_was_truncated_is_never_sent_as_zeros():
    write(f"{A}/log")
    fd = os.open(f"{B}/log", os.O_RDONLY)

    def repeat(change):
        log = os.open(f"{A}/log", os.O_WRONLY | os.O_APPEND)
        while True:
            change(log)

    def rotate(log):
        time.sleep(random.random() / 200)
        os.ftruncate(log, 0)

    writers = [Child(repeat, lambda log: os.write(log, b"x" * random.randrange(1, 3000))), Child(repeat, rotate)]
    for _ in range(500):
        # The file is nearly always empty, so a reader that rested would seldom find any bytes.
        same(eventually(lambda: by_sendfile(fd, 0), rest=0).count(0), 0)
    for writer in writers:
        writer.kill()


def a_call_decides_whether_it_appends():
    write(f"{A}/log", b"aaaa")
    plain, appending = os.open(f"{B}/log", os.O_WRONLY), os.open(f"{B}/log", os.O_WRONLY | os.O_APPEND)
    append(f"{A}/log", b"bbbb")
    os.pwritev(plain, [b"cc"], 0, os.RWF_APPEND)
    os.pwrite(plain, b"D", 4)
    os.pwritev(appending, [b"E"], 1, RWF_NOAPPEND)
    same(read(f"{A}/log"), b"aEaaDbbbcc")
    os.truncate(f"{A}/log", 2)
    os.pwritev(plain, [b"ff"], 0, os.RWF_APPEND)
    same(read(f"{A}/log"), b"aEff")


def flagged_appends_from_all_nodes_stay_whole():
    lines = [[b"%d %d %s\n" % (node, i, b"." * (i * 37 % 9000)) for i in range(300)] for node in range(len(M))]

    def work(node):
        fd = os.open(f"{M[node]}/log", os.O_WRONLY | os.O_CREAT)
        for line in lines[node]:
            os.pwritev(fd, [line], 0, os.RWF_APPEND)

    on_every_node(work)
    found = read(f"{A}/log").splitlines(keepends=True)
    same(sorted(found, key=lambda line: line[:1]), sum(lines, []))
