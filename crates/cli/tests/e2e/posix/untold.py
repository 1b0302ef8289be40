"""Once any call has shown a file's new end, no other stops at the old one, though the append hasn't returned."""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import aio
from cluster import *
from ends import mount_without_root
from pages import paused
from setters import starved
from sizes import by_sendfile

A, B = M[:2]


def ways_to_show(mount):
    """Each says whether the file is longer than five bytes. They need no lock that the paused node has."""
    file = os.open(f"{mount}/log", os.O_RDONLY)
    return {
        "read": lambda: bool(os.pread(file, 100, 5)),
        "fstat": lambda: os.fstat(file).st_size > 5,
        "seek": lambda: os.lseek(file, 0, os.SEEK_HOLE) > 5,
        "sendfile": lambda: bool(by_sendfile(file, 5)),
    }


def no_call_shows_an_end_that_a_paused_follower_lacks():
    write(f"{A}/log", b"first")
    behind = os.open(f"{M[2]}/log", os.O_RDONLY | os.O_DIRECT)
    ways = {(mount, name): way for mount in (A, B) for name, way in ways_to_show(mount).items()}
    log = os.open(f"{A}/log", os.O_WRONLY | os.O_APPEND)
    # Only the writer has the lock now.
    os.truncate(f"{A}/log", 5)

    def show_then_read(way):
        eventually(way)
        return aio.read(behind, 100, 5)

    with ThreadPoolExecutor(len(ways) + 1) as pool:
        with paused(pid_of("node-2")):
            appending = pool.submit(os.write, log, b"second")
            asked = {name: pool.submit(show_then_read, way) for name, way in ways.items()}
            wait(asked.values(), 2)
            assert not appending.done()
        same({name: answer.result() for name, answer in asked.items()}, dict.fromkeys(ways, b"second"))


def no_call_shows_an_end_that_the_writers_own_kernel_lacks():
    """That kernel takes the size in when the writer next runs, which a thread that outranks it puts off."""

    def outrank(priority):
        os.sched_setaffinity(0, processor), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))

    def write_more():
        log = os.open(f"{A}/log", os.O_WRONLY | os.O_APPEND)
        os.write(log, b"first")
        flags[is_open] = 1
        eventually(lambda: flags[may_write])
        outrank(1), os.write(log, b"second")

    def take_the_processor():
        flags[has_started] = 1
        eventually(lambda: flags[may_take])
        outrank(2)
        until, flags[is_taken] = time.monotonic() + 30, 1
        while not flags[is_over] and time.monotonic() < until:
            pass

    processor = [sorted(os.sched_getaffinity(0))[1]]
    has_started, is_open, may_write, may_take, is_taken, is_over = range(6)
    for shower in A, B:
        write(f"{A}/log")
        flags = mmap.mmap(-1, 6)
        writer, hog = Child(write_more), Child(take_the_processor)
        # A child first closes our files, which a paused node would hold up.
        eventually(lambda: flags[is_open] and flags[has_started])
        behind = os.open(f"{A}/log", os.O_RDONLY | os.O_DIRECT)
        try:
            with paused(pid_of("node-0")):
                flags[may_write] = 1
                eventually(lambda: b"fuse_direct_io" in read(f"/proc/{writer.pid}/stack"))
                flags[may_take] = 1
                eventually(lambda: flags[is_taken])
            eventually(lambda: b"State:\tR" in read(f"/proc/{writer.pid}/status"))
            shown = os.pread(behind if shower == A else os.open(f"{B}/log", os.O_RDONLY), 100, 5)
            same((shown, aio.read(behind, 100, 5)), (b"second", b"second"))
        finally:
            flags[is_over] = 1
        hog.result(), writer.result()


def seek_beside_an_append():
    """Says whether the seeker starved throughout. Its answer is checked either way."""

    def prepare():
        own = os.open(f"{B}/log", os.O_RDONLY)
        # Only the writer has the lock now, so the seek must ask.
        os.truncate(f"{A}/log", 5)
        return lambda: shown.__setitem__(0, os.lseek(own, 0, os.SEEK_END))

    write(f"{A}/log", b"first")
    behind, shown = os.open(f"{M[2]}/log", os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, 1)
    log = os.open(f"{A}/log", os.O_WRONLY | os.O_APPEND)
    with ThreadPoolExecutor(2) as pool, starved(pid_of("node-1"), prepare, b"fuse_file_llseek") as let_it_run:
        with paused(pid_of("node-2")):
            wait([appending := pool.submit(os.write, log, b"second")], 2)
            was_starved = shown[0] == 0
            let_it_run(), eventually(lambda: shown[0])
            wait([last_byte := pool.submit(aio.read, behind, 1, shown[0] - 1)], 1)
    same((appending.result(), last_byte.result()), (6, b"firstsecond"[: shown[0]][-1:]))
    os.close(behind), os.close(log), os.unlink(f"{A}/log")
    return was_starved


def a_starved_seek_shows_no_end_that_a_paused_follower_lacks():
    """It was answered before the append began, but goes by its kernel's size when it next runs.

    Nothing promises that it starves: a moment without the hog lets it through. Such a round doesn't count."""
    assert any(seek_beside_an_append() for _ in range(3)), "the seeker never starved"


def follows_by_its_last_page(mount):
    def keep_appending():
        log = os.open(f"{A}/log", os.O_WRONLY | os.O_APPEND)
        for _ in range(2000):
            os.write(log, b"x" * 7)

    write(f"{A}/log", b"x")
    file, direct = (os.open(f"{mount}/log", os.O_RDONLY | flag) for flag in (0, os.O_DIRECT))
    appender = Child(keep_appending)
    while appender.is_running():
        seen = len(by_sendfile(file, 0))
        same(aio.read(direct, 1, seen - 1), b"x")
    appender.result()
    same(by_sendfile(file, 0), b"x" * 14001)


def a_follower_answers_while_its_last_page_waits_for_the_writer():
    follows_by_its_last_page(B)
    os.unlink(f"{A}/log")
    with mount_without_root() as node:
        follows_by_its_last_page("own/mnt")
        os.kill(node, signal.SIGKILL)
