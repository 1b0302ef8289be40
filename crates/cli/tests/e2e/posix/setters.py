"""Answers that the kernel takes in whenever their callers next run, over whatever it has heard since."""

import contextlib
import ctypes
import mmap
import os
import signal
import sqlite3
import stat
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import aio
from cluster import *
from ends import ways_to_read
from pages import paused
from paused import ask_then_resume, outcome
from sizes import append

A, B = M[0], M[-1]
AT_EMPTY_PATH, AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC = 0x1000, 0x2000, 0x4000
# Tests that run at once seldom share it.
PROCESSOR = [sorted(os.sched_getaffinity(0))[os.getpid() % len(os.sched_getaffinity(0))]]


def outrank(priority):
    os.sched_setaffinity(0, PROCESSOR), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))


@contextlib.contextmanager
def starved(node, prepare, waits_in=b"fuse_do_setattr"):
    """Makes the call that `prepare` gives, which must wait for `node`. By the time of its answer its processor is taken.

    Gives a function that ends this early."""

    def set_attributes():
        call = prepare()
        flags[is_ready] = 1
        eventually(lambda: flags[may_set])
        outrank(1), call()
        eventually(lambda: flags[is_over])
        # The warden may be lending it priority again at this very moment. No loan lasts more than a second.
        until = time.monotonic() + 1.5
        while (found := (os.sched_getscheduler(0), os.sched_getparam(0).sched_priority)) != (os.SCHED_FIFO, 1):
            if time.monotonic() > until:
                break
            time.sleep(0.001)
        return found

    def take_the_processor():
        flags[has_started] = 1
        eventually(lambda: flags[may_take])
        outrank(2)
        until, flags[is_taken] = time.monotonic() + 30, 1
        while not flags[is_over] and time.monotonic() < until:
            pass

    flags, (is_ready, has_started, may_set, may_take, is_taken, is_over) = mmap.mmap(-1, 6), range(6)
    setter, hog = Child(set_attributes), Child(take_the_processor)
    # A child closes the descriptors that it inherits, which takes the node.
    eventually(lambda: flags[is_ready] and flags[has_started])
    try:
        with paused(node):
            flags[may_set] = 1
            eventually(lambda: waits_in in read(f"/proc/{setter.pid}/stack"))
            flags[may_take] = 1
            eventually(lambda: flags[is_taken])
        eventually(lambda: b"State:\tR" in read(f"/proc/{setter.pid}/status"))
        yield lambda: flags.__setitem__(is_over, 1)
    finally:
        flags[is_over] = 1
    hog.result()
    same(setter.result(), (os.SCHED_FIFO, 1))


def chmod(mount):
    def prepare():
        own = os.open(f"{mount}/log", os.O_RDONLY)
        return lambda: os.fchmod(own, 0o600)

    return prepare


def append_while_starved(*how):
    """The caller starves for two seconds, or until the append has returned."""
    with ThreadPoolExecutor(1) as pool, starved(*how):
        wait([appending := pool.submit(append, f"{A}/log", b"second")], 2)
    appending.result()


@contextlib.contextmanager
def mount_that_sees_nobody():
    """Its node is in a process namespace of its own. Gives the mount and the node."""
    checked(libc.unshare(0x20000))
    subprocess.run("mount --make-rslave / && mkdir own && mount --make-shared -t tmpfs none own", shell=True, check=True)
    os.mkdir(mount := os.path.abspath("own/mnt"))
    apart = "unshare --pid --kill-child --mount-proc --propagation unchanged"
    parent = subprocess.Popen(f"{apart} shoal mount {mount} --config D/shoal.toml --log-file own/log".split())
    try:
        eventually(lambda: os.path.ismount(mount))
        # `pgrep` would read every process's memory, and wait for any that is held up by a mount.
        yield mount, (node := int(read(f"/proc/{parent.pid}/task/{parent.pid}/children")))
        os.kill(node, signal.SIGTERM), parent.wait()
    finally:
        parent.kill()


def an_append_waits_for_a_starved_caller_that_the_mount_cannot_see():
    write(f"{A}/log", b"first")
    with mount_that_sees_nobody() as (mount, node):
        file = os.open(f"{mount}/log", os.O_RDONLY | os.O_DIRECT)
        append_while_starved(node, chmod(mount))
        same(aio.read(file, 100, 5), b"second")


def callers_that_the_mount_cannot_see_change_files_as_usual():
    def change_and_append(mount):
        log = os.open(f"{mount}/log", os.O_RDWR | os.O_APPEND | os.O_CREAT)
        for _ in range(100):
            os.fchmod(log, 0o644), os.write(log, b"x"), os.utime(log), os.lseek(log, 0, os.SEEK_END)
            os.chmod(mount, 0o755), os.stat(f"{mount}/log")

    with mount_that_sees_nobody() as (mount, _):
        [child.result() for child in [Child(change_and_append, it) for it in (mount, mount, A, B)]]
        same(read(f"{mount}/log"), b"x" * 400)
        here = os.path.dirname(__file__)
        script = f"cp -rp '{here}' {mount}/a && mkdir {mount}/b && tar -C {mount}/a -c . | tar -C {mount}/b -x"
        subprocess.run(f"{script} && cp -al {mount}/b {mount}/c && rsync -a {mount}/c/ {mount}/d", shell=True, check=True)
        subprocess.run(["diff", "-r", here, f"{A}/d"], check=True)
        with contextlib.closing(sqlite3.connect(f"{mount}/rows")) as rows:
            rows.executescript("pragma journal_mode=wal; create table t(n); insert into t values (1); vacuum")
        same(sqlite3.connect(f"{A}/rows").execute("select n from t").fetchall(), [(1,)])
        os.mknod(f"{mount}/unopened", stat.S_IFREG), append(f"{A}/unopened", b"x")
        same(read(f"{mount}/unopened"), b"x")


def an_append_waits_for_a_starved_link():
    def prepare():
        own, to = os.open(f"{B}/log", os.O_RDONLY), os.open(f"{B}/to", os.O_RDONLY)
        return lambda: os.link(f"/proc/self/fd/{own}", "other", dst_dir_fd=to, follow_symlinks=True)

    write(f"{A}/log", b"first"), os.mkdir(f"{A}/to")
    file = os.open(f"{B}/log", os.O_RDONLY | os.O_DIRECT)
    # The lookup can then be answered without the other node, and the link can't.
    os.listdir(f"{B}/to"), os.listdir(f"{A}/to")
    append_while_starved(pid_of("node-0"), prepare, b"fuse_link")
    same(aio.read(file, 100, 5), b"second")


def an_append_waits_for_a_starved_create():
    def prepare():
        root = os.open(B, os.O_RDONLY)

        def call():
            own = os.open("log", os.O_RDONLY | os.O_DIRECT | os.O_CREAT | os.O_EXCL, dir_fd=root)
            eventually(lambda: os.path.exists("appended"))
            same(aio.read(own, 100, 0), b"second")

        return call

    os.listdir(B), os.listdir(A)
    with ThreadPoolExecutor(1) as pool, starved(pid_of("node-0"), prepare, b"fuse_create_open"):
        wait([pool.submit(lambda: (append(f"{A}/log", b"second"), write("appended")))], 2)


def a_reader_fails_no_starved_create_that_only_writes():
    def prepare():
        root = os.open(B, os.O_RDONLY)
        return lambda: os.open("log", os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=root)

    def open_by_a_link():
        os.link(f"{A}/log", f"{A}/other/log")
        return os.open("log", os.O_RDWR, dir_fd=other)

    os.mkdir(f"{A}/other")
    other, _ = os.open(f"{B}/other", os.O_RDONLY), (os.listdir(B), os.listdir(A))
    with ThreadPoolExecutor(1) as pool, starved(pid_of("node-0"), prepare, b"fuse_create_open"):
        wait([opening := pool.submit(open_by_a_link)], 2)
    # A creator that makes no further call holds nobody up.
    idle = os.open(f"{B}/idle", os.O_WRONLY | os.O_CREAT)
    same(Child(read, f"{B}/idle").result(), b"")
    for writer, reader in [opening.result()] * 2, (idle, os.open(f"{B}/idle", os.O_RDWR)):
        os.write(writer, b"first")
        with mmap.mmap(reader, 5) as view:
            same((view[:], os.pwrite(writer, b"F", 0), view[:]), (b"first", 1, b"First"))


def a_starved_caller_gives_a_dead_mount_no_false_end():
    write(f"{A}/log", b"first")
    ways, node = ways_to_read(B), pid_of("node-1")
    with starved(node, chmod(B)):
        os.kill(node, signal.SIGKILL)
        append(f"{A}/log", b"second")
    same({name: outcome(way) for name, way in ways.items()}, dict.fromkeys(ways, "failed"))


def a_starved_caller_gives_a_node_without_a_lease_no_false_end():
    """The warden makes the file endless again and again, so only a read right after the call could tell."""

    def prepare():
        own = os.open(f"{B}/log", os.O_RDONLY | os.O_DIRECT)

        def call():
            os.fchmod(own, 0o600)
            if is_appended[0]:
                same(aio.read(own, 100, 5), b"second")

        return call

    write(f"{A}/log", b"first")
    ways, node, is_appended = ways_to_read(B), pid_of("node-1"), mmap.mmap(-1, 1)
    with starved(node, prepare) as let_run:
        # A node that is fenced with an unsaved change would end.
        os.stat(f"{A}/log"), pause(node)
        append(f"{A}/log", b"second")
        is_appended[0] = 1
        # A false end comes at once.
        let_run(), time.sleep(1)
        same(ask_then_resume(node, ways, b"fuse|filemap"), dict.fromkeys(ways, b"second"))


def an_answer_that_is_sent_after_the_lease_gives_no_false_end():
    """The node is stopped just as it begins the call that sends it."""

    def change_and_read():
        outcome(lambda: os.fchmod(file, 0o600)), is_appended.wait()
        return aio.read(file, 100, 5)

    write(f"{A}/log", b"first")
    file, node = os.open(f"{B}/log", os.O_RDONLY | os.O_DIRECT), pid_of("node-1")
    os.fchmod(file, 0o644)
    is_appended = threading.Event()
    delay = f"strace -f -P /dev/fuse -e trace=writev -e inject=writev:delay_enter=100s -o trace -p {node}"
    tracer = subprocess.Popen(delay.split(), stderr=subprocess.PIPE)
    tracer.stderr.readline()
    with ThreadPoolExecutor(1) as pool:
        try:
            reading = pool.submit(change_and_read)
            eventually(lambda: b"writev(" in read("trace"))
            os.stat(f"{A}/log"), os.kill(node, signal.SIGSTOP)
            append(f"{A}/log", b"second")
        finally:
            is_appended.set(), tracer.kill(), tracer.wait(), wait([reading], 1), os.kill(node, signal.SIGCONT)
    same(reading.result(), b"second")


@contextlib.contextmanager
def stopped_as_it_answers(call, waits_in):
    """`call` must wait for node-0. Its own node stops on the way into its answer, and the call must succeed even so.

    Gives its future, once the warden has answered. Nobody may ask for the node's locks: it would be fenced, and end.
    It must not be that mount's first change, before which the node answers the requests that set its hook for `umount`."""
    node, caller = pid_of("node-1"), []
    delay = f"strace -f -P /dev/fuse -e trace=writev -e inject=writev:delay_enter=100s -o trace -p {node}"
    with ThreadPoolExecutor(1) as pool:
        with paused(pid_of("node-0")):
            calling = pool.submit(lambda: caller.append(threading.get_native_id()) or call())
            eventually(lambda: caller and waits_in in read(f"/proc/{caller[0]}/stack"))
            tracer = subprocess.Popen(delay.split(), stderr=subprocess.PIPE)
            tracer.stderr.readline()
        try:
            eventually(lambda: b"writev(" in read("trace"))
            os.kill(node, signal.SIGSTOP)
            # A `create` that has its answer goes on to open the file's twin, and that waits for the node.
            eventually(lambda: waits_in not in (stack := read(f"/proc/{caller[0]}/stack")) or b"passthrough" in stack)
            yield calling
        finally:
            tracer.kill(), tracer.wait(), os.kill(node, signal.SIGCONT)
    calling.result()


def a_truncation_succeeds_though_its_node_stops_as_it_answers():
    write(f"{A}/log", b"first")
    file = os.open(f"{B}/log", os.O_RDWR | os.O_DIRECT)
    os.fstat(file), os.stat(f"{A}/log")
    with stopped_as_it_answers(lambda: os.ftruncate(file, 3), b"fuse_do_setattr"):
        pass
    append(f"{A}/log", b"second")
    same(aio.read(file, 100, 0), b"firsecond")


def a_link_succeeds_though_its_node_stops_as_it_answers():
    def link():
        os.link(f"/proc/self/fd/{file}", "other", dst_dir_fd=to, follow_symlinks=True)

    def attributes(how):
        """The block size; links, owner, mode and number; and the times."""
        checked(libc.statx(file, b"", AT_EMPTY_PATH | how, 0x7FF, found := ctypes.create_string_buffer(256)))
        return found[4:8], found[16:40], found[64:80], found[96:128]

    os.utime(B), write(f"{A}/log", b"first"), os.mkdir(f"{A}/to")
    file, to = os.open(f"{B}/log", os.O_RDONLY), os.open(f"{B}/to", os.O_RDONLY)
    os.listdir(f"{B}/to"), os.listdir(f"{A}/to")
    with stopped_as_it_answers(link, b"fuse_link"):
        kept = attributes(AT_STATX_DONT_SYNC)
    same(kept, attributes(AT_STATX_FORCE_SYNC))
    same((read(f"{A}/to/other"), os.fstat(file).st_nlink), (b"first", 2))


def a_create_succeeds_though_its_node_stops_as_it_answers():
    root, how = os.open(B, os.O_RDONLY), os.O_RDWR | os.O_CREAT | os.O_EXCL
    os.utime(B), os.listdir(B), os.listdir(A)
    with stopped_as_it_answers(lambda: os.open("log", how, dir_fd=root), b"fuse_create_open") as opening:
        pass
    file = opening.result()
    # A lookup must find the inode that the warden's answer made.
    same(os.stat(f"{B}/log").st_ino, os.fstat(file).st_ino)
    os.write(file, b"first"), append(f"{A}/log", b"second")
    same(os.pread(file, 100, 0), b"firstsecond")
