"""What the kernel does at its own idea of a file's end, when that is out of date."""

import contextlib
import mmap
import os
import select
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import aio
from cluster import *
from pages import paused
from paused import ask_then_resume, outcome
from sizes import append, by_sendfile

A, B = M[0], M[-1]


def insist(file, data, offset, flags=0):
    """Gives how often it was refused."""
    for refusals in range(1000):
        with contextlib.suppress(BlockingIOError):
            same(aio.write(file, data, offset, flags), len(data))
            return refusals
    raise AssertionError("it is refused for ever")


def record(number):
    return b"%-999d\n" % number


def asynchronous_appends_from_all_nodes_stay_whole():
    for name, direct in ("plain", 0), ("direct", os.O_DIRECT):

        def work(node):
            file = os.open(f"{M[node]}/{name}", os.O_WRONLY | os.O_CREAT | direct)
            is_open[node] = 1
            while 0 in is_open[:]:
                os.sched_yield()
            return sum(insist(file, record(turn * len(M) + node), 0, os.RWF_APPEND) for turn in range(100))

        # Or one could be done before the next had begun.
        is_open = mmap.mmap(-1, len(M))
        assert sum(on_every_node(work)) > 0, "they never met"
        same(sorted(read(f"{A}/{name}").splitlines(keepends=True), key=int), list(map(record, range(100 * len(M)))))


def asynchronous_appends_get_past_a_busy_appender():
    def keep_appending():
        log = os.open(f"{A}/log", os.O_WRONLY | os.O_APPEND)
        while True:
            os.write(log, b"0\n")

    write(f"{A}/log")
    appender, file = Child(keep_appending), os.open(f"{B}/log", os.O_WRONLY)
    eventually(lambda: os.fstat(file).st_size)
    for number in range(1, 101):
        insist(file, record(number), 0, os.RWF_APPEND)
    appender.kill()
    same([number for number in map(int, read(f"{B}/log").split()) if number], list(range(1, 101)))


def asynchronous_writes_side_by_side_land_where_they_were_aimed():
    def work(node):
        own, common = (os.open(f"{M[node]}/{name}", os.O_WRONLY | os.O_CREAT) for name in ("own", "common"))
        for turn in range(200):
            insist(own, record(number := turn * len(M) + node), number * 1000)
            insist(common, record(turn), turn * 1000)

    on_every_node(work)
    same(read(f"{A}/own"), b"".join(map(record, range(200 * len(M)))))
    same(read(f"{A}/common"), b"".join(map(record, range(200))))


def an_asynchronous_write_is_refused_only_at_a_former_end():
    write(f"{B}/log"), append(f"{A}/log", b"aaaa")
    plain = os.open(f"{B}/log", os.O_WRONLY)
    # That end was gone before the file was opened.
    same(insist(plain, b"A", 0), 0)
    append(f"{A}/log", b"bbbb")
    same([insist(plain, data, offset) for data, offset in [(b"B", 5), (b"C", 8), (b"D", 4)]], [0, 0, 0])
    append(f"{A}/log", b"cc")
    same(insist(plain, b"E", 9), 1)
    # The kernel is told of this, so the append has the true end in it.
    os.truncate(f"{A}/log", 10)
    same(insist(plain, b"F", 0, os.RWF_APPEND), 0)
    with fails("ENOTSUP"):
        aio.write(os.open(f"{B}/log", os.O_WRONLY | os.O_APPEND), b"G", 1, aio.RWF_NOAPPEND)
    same(read(f"{A}/log"), b"AaaaDBbbCEF")


def an_asynchronous_write_that_must_not_append_never_does():
    ours = os.open(f"{B}/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    append(f"{A}/log", b"first")
    with fails("ENOTSUP"):
        insist(ours, b"F", 0, aio.RWF_NOAPPEND)
    # An ordinary append at a former end isn't refused.
    append(f"{A}/log", b"second")
    same((insist(ours, b"third", 0), read(f"{A}/log")), (0, b"firstsecondthird"))


def a_failed_asynchronous_write_cuts_off_nobodys_append():
    """No kernel follows the size for a descriptor that only appends."""
    write(f"{A}/log", b"first")
    file = os.open(f"{B}/log", os.O_WRONLY | os.O_APPEND | os.O_DIRECT)
    append(f"{A}/log", b"second")
    with fails("EFAULT"):
        aio.write_from_nowhere(file, 0)
    same(read(f"{A}/log"), b"firstsecond")
    os.fstat(file), os.truncate(f"{A}/log", 3)
    with fails("EFAULT"):
        aio.write_from_nowhere(file, 0)
    same(read(f"{A}/log"), b"fir")
    # The same request, from a program.
    os.fstat(file), append(f"{A}/log", b"third"), os.ftruncate(file, 3)
    same(read(f"{A}/log"), b"fir")


def ways_to_read(mount):
    """Each gives what follows the first five bytes."""
    file, direct = (os.open(f"{mount}/log", os.O_RDONLY | flag) for flag in (0, os.O_DIRECT))
    os.fsync(copy := os.open(f"{mount}/copy", os.O_RDWR | os.O_CREAT))
    return {
        "sendfile": lambda: by_sendfile(file, 5),
        "aio": lambda: aio.read(direct, 100, 5),
        "copy": lambda: os.pread(copy, count, 0) if (count := os.copy_file_range(file, copy, 100, 5, 0)) else b"",
    }


def finds_no_end_once_dead(mount, node, blow, writer):
    write(f"{writer}/log", b"first")
    ways, ended = ways_to_read(mount), os.pidfd_open(node)
    same([way() for way in ways.values()], [b""] * 3)
    os.kill(node, blow), select.select([ended], [], [])
    append(f"{writer}/log", b"second")
    same({name: outcome(way) for name, way in ways.items()}, dict.fromkeys(ways, "failed"))


def a_dead_mount_gives_no_false_end():
    finds_no_end_once_dead(M[0], pid_of("node-0"), signal.SIGKILL, B)
    finds_no_end_once_dead(M[1], pid_of("node-1"), signal.SIGTERM, B)


def a_node_without_a_lease_gives_no_false_end():
    write(f"{B}/log", b"first")
    ways, node = ways_to_read(A), pid_of("node-0")
    same(by_sendfile(file := os.open(f"{A}/log", os.O_RDONLY), 0), b"first")
    pause(node)
    append(f"{B}/log", b"second")
    same(ask_then_resume(node, ways, b"fuse|filemap"), dict.fromkeys(ways, b"second"))
    same((os.fstat(file).st_size, by_sendfile(file, 0), by_sendfile(file, 11)), (11, b"firstsecond", b""))


def a_seek_that_waits_through_a_lapse_finds_the_true_end():
    """The kernel disregards an answer whose request is older than the warden's size."""
    write(f"{B}/log")
    file, node = os.open(f"{A}/log", os.O_RDONLY), pid_of("node-0")
    append(f"{B}/log", b"first")
    with ThreadPoolExecutor(1) as pool, paused(node):
        seeking = pool.submit(os.lseek, file, 0, os.SEEK_END)
        append(f"{B}/log", b"second")
        assert not seeking.done()
    same(seeking.result(), 11)


@contextlib.contextmanager
def mount_without_root():
    """At `own/mnt`, in a namespace whose `/dev/fuse` anybody may open. Gives its node, which a failure kills."""
    checked(libc.unshare(0x20000))
    subprocess.run(
        "mount --make-rslave / && mkdir own && mount -t tmpfs none own && mknod -m 666 own/fuse c 10 229"
        " && mount --bind own/fuse /dev/fuse && mkdir own/mnt && cp -r $(which shoal) D/shoal.toml D/keys own"
        " && chown -R 1000:1000 own && chmod a+x D D/mnt",
        shell=True,
        check=True,
    )
    os.chmod(A, 0o777), os.setgroups([]), os.setresgid(1000, 1000, 1000), os.setresuid(1000, 1000, 1000)
    mount = "own/shoal mount own/mnt --background --config own/shoal.toml --log-file own/log"
    node = int(subprocess.check_output(mount.split()))
    try:
        yield node
    except BaseException:
        os.kill(node, signal.SIGKILL)
        raise


def a_mount_that_root_did_not_make_gives_no_false_end():
    with mount_without_root() as node:
        write(f"{A}/log", b"first")
        ways = ways_to_read("own/mnt")
        append(f"{A}/log", b"second")
        same([way() for way in ways.values()], [b"second"] * 3)

        # Its node may not look into our calls, since we have changed our user.
        file = os.open("own/mnt/log", os.O_WRONLY)
        append(f"{A}/log", b"third")
        assert insist(file, b"T", 11) <= 1
        insist(file, b"fourth", 0, os.RWF_APPEND)
        same(read(f"{A}/log"), b"firstsecondThirdfourth")
        # An end that the file has grown beyond is struck off, unless the node is slow to do that (H211).
        write(f"{A}/grown", b"x")
        file, refusals = os.open("own/mnt/grown", os.O_WRONLY), []
        for end in 1, 3, 5:
            append(f"{A}/grown", b"xx"), refusals.append(insist(file, b"Y", end))
        same((min(refusals), read(f"{A}/grown")), (0, b"xYxYxYx")), os.close(file)
        # An end that was cut off stays in doubt.
        write(f"{A}/cut", b"first")
        file = os.open("own/mnt/cut", os.O_WRONLY)
        os.truncate(f"{A}/cut", 2)
        same((insist(file, b"T", 5), read(f"{A}/cut")), (1, b"fi\0\0\0T")), os.close(file)
    finds_no_end_once_dead("own/mnt", node, signal.SIGKILL, A)


def a_mount_says_whether_its_sendfile_goes_through_the_cache():
    write(f"{A}/log", b"first")
    by_sendfile(file := os.open(f"{A}/log", os.O_RDWR), 0)
    # `mincore` would tell of the twin.
    cachestat, whole_file, counts = 451, (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    checked(libc.syscall(cachestat, file, whole_file, counts, 0))
    is_unsafe = counts[0] > 0
    same({member["has_unsafe_sendfile"] for member in status()["members"]}, {is_unsafe})
    same("can give zeros" in shoal("status", A), is_unsafe)
    same(b"can give zeros" in read("D/log/node-0.log"), is_unsafe)


def a_file_that_is_open_for_appending_too_gives_no_false_end_without_a_lease():
    write(f"{B}/log", b"first")
    ways, node, log = ways_to_read(A), pid_of("node-0"), os.open(f"{A}/log", os.O_RDWR | os.O_APPEND)
    pause(node)
    append(f"{B}/log", b"second")
    same(ask_then_resume(node, ways, b"fuse|filemap"), dict.fromkeys(ways, b"second"))
    # An append that begins while the file is endless must not leave its position there.
    os.fsync(log)
    pause(node)
    append(f"{B}/log", b"third")
    same(ask_then_resume(node, {"append": lambda: os.write(log, b"fourth")}), {"append": 6})
    same((os.lseek(log, 0, os.SEEK_CUR), read(f"{B}/log")), (22, b"firstsecondthirdfourth"))


def an_append_during_an_outage_waits_and_is_made():
    """Python would make it again after `EINTR`, as many programs don't."""

    def append_once(file):
        checked(libc.write(file, b"more", 4))
        return os.lseek(file, 0, os.SEEK_CUR)

    def size_kept(file):
        empty_path, dont_sync, size, found = 0x1000, 0x4000, 0x200, ctypes.create_string_buffer(256)
        checked(libc.statx(file, b"", empty_path | dont_sync, size, found))
        return int.from_bytes(found[40:48], sys.byteorder)

    files = [os.open(f"{A}/{name}", os.O_RDWR | os.O_APPEND | os.O_CREAT) for name in ("idle", "busy")]
    same([append_once(file) for file in files], [4, 4]), os.fsync(files[0])
    with ThreadPoolExecutor(2) as pool, paused(pid_of("server-0")):
        # This one has its file locked from before the lease closes.
        busy = pool.submit(lambda: [append_once(files[1]), os.fsync(files[1]), append_once(files[1])])
        eventually(lambda: size_kept(files[0]) == 0x40B6_D3A5 << 32)
        idle = pool.submit(append_once, files[0])
        wait([idle], 0.2)
    same((idle.result(), busy.result()), (8, [8, None, 12]))


def a_mount_that_root_did_not_make_gives_no_false_end_without_a_lease():
    with mount_without_root() as node:
        write(f"{A}/log", b"first")
        ways = ways_to_read("own/mnt")
        pause(node)
        append(f"{A}/log", b"second")
        with ThreadPoolExecutor(len(ways)) as pool:
            asked = {name: pool.submit(outcome, way) for name, way in ways.items()}
            # Only root can see where a thread waits. A false end comes at once.
            wait(asked.values(), 0.5), os.kill(node, signal.SIGCONT)
        found = {name: answer.result() for name, answer in asked.items()}
        assert found["sendfile"] in (b"second", "failed"), found
        same((found["aio"], found["copy"], read("own/mnt/log")), (b"second", b"second", b"firstsecond"))
        os.kill(node, signal.SIGKILL)


def an_append_is_seen_whatever_else_is_being_done_to_the_file():
    """The kernel disregards sizes during `fallocate`, and takes in an answer to `fchmod` whenever its caller next runs."""

    def keep_changing(change):
        file = os.open(f"{B}/log", os.O_RDWR)
        os.sched_setaffinity(0, processor), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True:
            change(file)

    def take_the_processor():
        os.sched_setaffinity(0, processor)
        while True:
            time.sleep(0.001), sum(range(200_000))

    write(f"{A}/log", b"x")
    log, file = os.open(f"{A}/log", os.O_WRONLY | os.O_APPEND), os.open(f"{B}/log", os.O_RDONLY | os.O_DIRECT)
    processor, size = [max(os.sched_getaffinity(0))], 1
    for change in lambda file: fallocate(file, 0, 0, 1), lambda file: os.fchmod(file, 0o644):
        children = Child(keep_changing, change), Child(take_the_processor)
        try:
            until = time.monotonic() + 2
            while time.monotonic() < until:
                os.write(log, b"y"), time.sleep(0.01)
                same(aio.read(file, 9, size), b"y")
                size += 1
        finally:
            [child.kill() for child in reversed(children)]


def an_append_waits_for_a_caller_that_is_starved_of_its_answer():
    """The answer to its `fchmod` has the old size. It gets no processor for over two leases, from a thread that outranks it."""

    def outrank(priority):
        os.sched_setaffinity(0, processor), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))

    def set_mode():
        own = os.open(f"{B}/log", os.O_RDONLY)
        flags[is_open] = 1
        eventually(lambda: flags[may_set])
        outrank(1), os.fchmod(own, 0o600)

    def take_the_processor():
        flags[has_started] = 1
        eventually(lambda: flags[may_take])
        outrank(2)
        until, flags[is_taken] = time.monotonic() + 30, 1
        while not flags[is_over] and time.monotonic() < until:
            pass

    write(f"{A}/log", b"first")
    log, file = os.open(f"{A}/log", os.O_WRONLY | os.O_APPEND), os.open(f"{B}/log", os.O_RDONLY | os.O_DIRECT)
    processor, flags = [min(os.sched_getaffinity(0))], mmap.mmap(-1, 6)
    has_started, is_open, may_set, may_take, is_taken, is_over = range(6)
    setter, hog = Child(set_mode), Child(take_the_processor)
    eventually(lambda: flags[is_open] and flags[has_started])
    with ThreadPoolExecutor(1) as pool:
        try:
            with paused(pid_of("node-1")):
                flags[may_set] = 1
                eventually(lambda: b"fuse_do_setattr" in read(f"/proc/{setter.pid}/stack"))
                flags[may_take] = 1
                eventually(lambda: flags[is_taken])
            eventually(lambda: os.fstat(log).st_mode & 0o777 == 0o600)
            eventually(lambda: b"State:\tR" in read(f"/proc/{setter.pid}/status"))
            appending = pool.submit(os.write, log, b"second")
            if wait([appending], 9).done:
                same(aio.read(file, 100, 5), b"second")
        finally:
            flags[is_over] = 1
    hog.result(), setter.result()
    same((appending.result(), aio.read(file, 100, 5)), (6, b"second"))
