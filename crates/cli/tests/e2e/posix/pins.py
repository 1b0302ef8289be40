"""A direct read into a shared mapping pins its pages. Its bytes are kept, whatever happens to the file meanwhile."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import re
import select
import socket
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import aio
from cluster import Child, KEEP_SIZE, M, MiB, PUNCH_HOLE, checked, eventually, fails, fallocate, libc, on_every_node, pid_of, processes
from cluster import read, same, write
from held_reads import HeldReads
from memory import PAGE, differing, is_cached, load, mapped, rw, store, unmap
from pages import paused

A, B = M[:2]
READ = b"x" * 512
METRICS = {process["name"]: f"http://{process.get('metrics')}/metrics" for process in processes()}


def events(name, node=0):
    """A node's count of a mark."""
    with urllib.request.urlopen(METRICS[f"node-{node}"]) as page:
        found = re.search(rb'shoal_events_total{.*event="%s".*} (\d+)' % name.encode(), page.read())
    return int(found[1]) if found else 0


def pinned(source, name, then=lambda view: None, size=PAGE):
    os.write(file := rw(f"{A}/{name}"), b"o" * size)
    view = mapped(file, PAGE)
    source.begin(view, lambda: then(view))
    return file, view


def no_call_on_either_node_loses_a_read_that_is_under_way():
    aligned, sink, source = mmap.mmap(-1, PAGE), os.memfd_create("sink"), HeldReads()
    calls = {
        "mmap": lambda path: mapped(rw(path), MiB),
        "read": lambda path: os.pread(rw(path), 9, 0),
        "stat": os.stat,
        "fsync": lambda path: os.fsync(rw(path)),
        "write": lambda path: os.pwrite(rw(path), b"w", 3000),
        "append": lambda path: os.write(rw(path, os.O_APPEND), b"a"),
        "grow": lambda path: os.truncate(path, 2 * MiB),
        "shrink": lambda path: os.truncate(path, 9000),
        "punch": lambda path: fallocate(rw(path), PUNCH_HOLE | KEEP_SIZE, 8192, 8192),
        "utime": lambda path: os.utime(path, (9, 9)),
        "direct-write": lambda path: os.pwrite(rw(path, os.O_DIRECT), memoryview(aligned)[:512], 3072),
        "sendfile": lambda path: os.sendfile(sink, os.open(path, os.O_RDONLY), 0, 9),
        "load-elsewhere": lambda path: load(mapped(os.open(path, os.O_RDONLY), MiB, mmap.PROT_READ), 900_000),
        "load-there": lambda path: load(mapped(os.open(path, os.O_RDONLY), PAGE, mmap.PROT_READ), 3000),
    }
    with ThreadPoolExecutor(1) as pool:
        for node, (how, call) in [(node, call) for node in (0, 1) for call in calls.items()]:
            (file, _), waits = pinned(source, name := f"{how}-{node}", size=MiB), events("pin_awaited")
            calling = pool.submit(call, f"{M[node]}/{name}")
            eventually(lambda call=calling, waits=waits: call.done() or events("pin_awaited") > waits)
            source.finish(), calling.result(), os.fsync(file)
            same((name, read(f"{B}/{name}")[:512]), (name, READ))


def another_node_waits_for_a_pinned_page_and_sees_the_read():
    pinned(source := HeldReads(), "file")
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(read, f"{B}/file")
        eventually(lambda: events("pin_awaited") > 10)
        assert not reading.done()
        source.finish()
    same((reading.result()[:513], events("late_bytes_merged")), (READ + b"o", 0))


def a_read_that_outlasts_that_wait_is_merged_before_anybody_here_can_look():
    source = HeldReads()
    looks = {
        "own load": lambda view: load(view, 0, 512),
        "own read": lambda view: os.pread(file, 512, 0),
        "other's read after a sync": lambda view: os.fsync(file) or os.pread(theirs, 512, 0),
        "other's read after an msync": lambda view: checked(libc.msync(view, PAGE, 4)) or os.pread(theirs, 512, 0),
        "other's read after a close": lambda view: os.close(file) or os.pread(theirs, 512, 0),
        "other's read, in time": lambda view: eventually(lambda: os.pread(theirs, 512, 0).strip(b"o")),
    }
    for name, look in looks.items():
        file, _ = pinned(source, name, look)
        same(os.pread(theirs := rw(f"{B}/{name}"), 1, 0), b"o")
        same((name, source.finish()), (name, READ))
    assert events("late_bytes_merged") >= len(looks)


def late_bytes_undo_no_store_of_another_nodes():
    file, view = pinned(source := HeldReads(), "file")
    store(theirs := mapped(rw(f"{B}/file"), PAGE), 100, b"b"), store(theirs, 3000, b"c")
    # The page comes back here, too, while the read still has the old one.
    store(view, 3001, b"a")
    source.finish(), os.fsync(file)
    expected = READ[:100] + b"b" + READ[101:] + b"o" * 2488 + b"ca"
    same((load(view, 0, 3002), load(theirs, 0, 3002)), (expected, expected))


def an_msync_merges_late_bytes_into_a_page_that_has_come_back_and_is_being_written():
    def keep_writing(name):
        file = rw(f"{A}/{name}")
        while True:
            os.pwrite(file, b"w", 3000)

    source = HeldReads()
    for name in "alone", "written":
        _, view = pinned(source, name, lambda view: checked(libc.msync(view, PAGE, 4)))
        read(f"{B}/{name}"), load(view, 0)
        with meanwhile(keep_writing, *[name] * (name == "written")):
            source.finish()
        same((name, read(f"{B}/{name}")[:512]), (name, READ))


def a_read_is_kept_though_the_warden_drops_its_page():
    """A page that is dirty goes when the node is back to take its write-back, and a clean one at once."""
    source, node = HeldReads(), pid_of("node-0")
    for name in "clean", "dirty":
        file, view = pinned(source, name)
        write(f"{A}/witness", bytes(PAGE)), load(witness := mapped(rw(f"{A}/witness"), PAGE), 0)
        if name == "clean":
            os.fsync(file)
        with paused(node):
            eventually(lambda it=witness: not is_cached(it))
        eventually(lambda it=view: not is_cached(it))
        source.finish(), os.fsync(file)
        same((name, read(f"{B}/{name}")[:512]), (name, READ))


def a_read_is_kept_though_it_outlasts_its_mapping_and_its_descriptor():
    file, view = pinned(source := HeldReads(), "file")
    unmap(view), os.close(file)
    same(read(f"{B}/file")[:1], b"o")
    source.finish(), checked(libc.syncfs(os.open(A, os.O_RDONLY)))
    same(read(f"{B}/file")[:512], READ)


def a_page_that_is_held_for_ever_holds_up_another_node_only_once():
    os.write(file := rw(f"{A}/file"), b"o" * PAGE)
    store(view := mapped(file, PAGE), 0, b"a")
    same(libc.vmsplice(os.pipe()[1], (ctypes.c_long * 2)(ctypes.addressof(view), PAGE), ctypes.c_long(1), 0), PAGE)
    same(read(f"{B}/file")[:2], b"ao")
    assert events("pin_awaited") and events("pages_watched")
    watched = events("pages_watched")
    store(view, 1, b"b"), os.fsync(file)
    same((read(f"{B}/file")[:2], events("pages_watched")), (b"ab", watched))


def the_next_sync_fails_if_more_pages_are_pinned_than_can_be_watched():
    os.ftruncate(file := rw(f"{A}/file"), size := 260 * MiB)
    view = mapped(file, size)
    for at in range(0, size, MiB):
        fcntl.fcntl(pipe := os.pipe()[1], fcntl.F_SETPIPE_SZ, MiB), store(view, at, b"a" * MiB)
        same(libc.vmsplice(pipe, (ctypes.c_long * 2)(ctypes.addressof(view) + at, MiB), ctypes.c_long(1), 0), MiB)
    same(os.pread(theirs := rw(f"{B}/file"), 1, 0), b"a")
    eventually(lambda: b"too many pages are being watched" in read("D/log/node-0.log"))
    with fails("EIO"):
        os.fsync(file)
    same((os.fsync(file), os.pread(theirs, 1, size - 1)), (None, b"a"))


def testers():
    """Node 0's, each with a copy of its line to that node."""
    found, node, pidfd_getfd = {}, pid_of("node-0"), 438
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            if read(f"/proc/{pid}/cmdline") == b"shoal\0page-tester\0":
                checked(copy := libc.syscall(pidfd_getfd, os.pidfd_open(pid), 0, 0))
                line = socket.socket(fileno=copy)
                if line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED) == node:
                    found[pid] = line
    return found


def a_sweep_during_a_test_for_pins_loses_no_read_and_fails_no_sync():
    # Looking it up later would let the test for pins time out first.
    node = pid_of("node-0")
    write(f"{A}/first", bytes(PAGE)), store(mapped(rw(f"{A}/first"), PAGE), 0, b"a"), read(f"{B}/first")
    with paused(*(lines := testers())):
        file, view = pinned(source := HeldReads(), "file", size=2 * PAGE)
        store(mapped(file, 2 * PAGE), PAGE, b"a"), os.fsync(file)
        # The node has let go of both pages by the time that a tester has its job.
        assert select.select(lines.values(), [], [], 60)[0]
        with paused(node):
            eventually(lambda: not is_cached(view))
    os.fsync(file), source.finish(), os.fsync(file)
    same(read(f"{B}/file")[: PAGE + 1], READ.ljust(PAGE, b"o") + b"a")


def only_a_read_that_outlasts_its_watch_fails_a_sync():
    def keep_storing(path):
        page = mapped(rw(path), PAGE)
        while True:
            page[0] = b"s"

    def take_turns():
        """Until more watches have begun than are kept, and older ones have ended."""
        enough, ended = events("pages_watched") + 300, None
        while ended is None or events("watches_ended") < ended + 2:
            for _ in range(20):
                os.pread(theirs, 1, 0), time.sleep(0.001)
            if ended is None and events("pages_watched") > enough:
                time.sleep(1)
                ended = events("watches_ended")

    os.write(file := rw(f"{A}/file"), bytes(2 * PAGE))
    view, theirs, source = mapped(file, 2 * PAGE), os.open(f"{B}/file", os.O_RDONLY), HeldReads()
    with meanwhile(keep_storing, f"{A}/file"):
        take_turns()
    os.fsync(file), os.pread(theirs, 1, 0)

    # The second page is pinned once the test has begun, and so isn't in it.
    store(view, 0, b"a")
    with ThreadPoolExecutor(1) as pool, paused(*(lines := testers())):
        pool.submit(os.pread, theirs, 1, 0)
        assert select.select(lines.values(), [], [], 60)[0]
        source.begin(memoryview(view)[PAGE:])
    with meanwhile(keep_storing, f"{A}/file"):
        take_turns()
    source.finish()
    try:
        os.fsync(file)
    except OSError as error:
        same(error.errno, errno.EIO)
    else:
        # The test for pins has timed out, which makes the watch last.
        same(os.pread(theirs, 512, PAGE), READ)


def a_store_of_the_old_byte_after_a_read_stays_once_there_was_a_fault_or_a_sync():
    source = HeldReads()
    for name in "fault", "sync":
        file, view = pinned(source, name, lambda view, name=name: (name == "sync" and os.fsync(file), store(view, 0, b"o")))  # noqa: B023
        read(f"{B}/{name}"), name == "sync" and store(view, 3000, b"a")
        source.finish(), os.fsync(file)
        same((name, read(f"{B}/{name}")[:512]), (name, b"o" + READ[1:]))


def reads_into_dropped_zeros(count):
    """Gives a descriptor on each node, and for each page a read that has it pinned on node 0. Node 1 has the lock."""
    os.write(file := rw(f"{A}/file"), bytes(count * PAGE))
    view, sources = memoryview(mapped(file, count * PAGE)), [HeldReads() for _ in range(count)]
    for page, source in enumerate(sources):
        source.begin(view[page * PAGE :])
    os.pwrite(theirs := rw(f"{B}/file"), b"b", 3000)
    return file, theirs, sources


def late_bytes_undo_no_call_of_another_nodes_that_puts_the_old_ones_back():
    calls = {
        "write": lambda at: os.pwrite(theirs, bytes(12), at),
        "two writes": lambda at: (os.pwrite(theirs, b"w" * 12, at), os.pwrite(theirs, bytes(12), at)),
        "copy": lambda at: os.copy_file_range(theirs, theirs, 12, 2000, at),
        "punch": lambda at: fallocate(theirs, PUNCH_HOLE | KEEP_SIZE, at, 12),
        "write in place": lambda at: (load(mapped(theirs, len(calls) * PAGE), at), os.pwrite(theirs, bytes(12), at)),
        "truncation": lambda at: (os.ftruncate(theirs, at), os.ftruncate(theirs, at + 12)),
    }
    file, theirs, sources = reads_into_dropped_zeros(len(calls))
    with ThreadPoolExecutor(1) as pool:
        for page, (name, call) in enumerate(calls.items()):
            store(view := mapped(theirs, PAGE), 3000, b"b"), unmap(view)
            with paused(pid_of("node-0")):
                asked, _ = events("watchers_asked", 1), sources[page].finish()
                calling = pool.submit(call, page * PAGE + 500)
                eventually(lambda call=calling, asked=asked: call.done() or events("watchers_asked", 1) > asked)
            calling.result(), os.fsync(file)
            same((name, os.pread(theirs, 512, page * PAGE)), (name, READ[:500] + bytes(12)))


def a_write_that_could_not_wait_for_late_bytes_stays_and_their_sync_fails():
    file, theirs, sources = reads_into_dropped_zeros(2)
    with paused(pid_of("node-0")):
        sources[0].finish(), os.pwrite(theirs, bytes(12), 500)
    with fails("EIO"):
        os.fsync(file)
    same(os.pread(theirs, 12, 500), bytes(12))
    # A read that lands once the node has looked again is safe.
    time.sleep(2), sources[1].finish(), os.fsync(file)
    same(os.pread(theirs, 512, PAGE), READ)


def writers_of_a_file_that_nobody_maps_ask_nobody():
    files = [rw(f"{mount}/file") for mount in (A, B)]
    for turn in range(200):
        os.pwrite(files[turn % 2], b"w", 0), turn % 3 and os.pread(files[turn // 2 % 2], 1, 0)
    same([events("watchers_asked", node) for node in (0, 1)], [0, 0])


def local_source(size):
    os.pwrite(source := rw("source"), data := os.urandom(size), 0), os.fsync(source)
    return os.open("source", os.O_DIRECT), data


@contextlib.contextmanager
def meanwhile(function, *arguments):
    children = [Child(function, argument) for argument in arguments]
    try:
        yield
        assert all(child.is_running() for child in children)
    finally:
        for child in children:
            child.kill()


def asynchronous_reads_fill_a_mapping_while_both_nodes_use_the_file():
    size, piece = 8 * MiB, 1 << 16

    def disturb(mount):
        file = rw(f"{mount}/file")
        calls = [
            lambda: os.pread(file, 9000, random.randrange(size)),
            lambda: os.ftruncate(file, size + random.randrange(1, 20000)),
            lambda: os.fstat(file),
            lambda: os.pwrite(file, b"w", size + random.randrange(9000)),
            lambda: fallocate(file, PUNCH_HOLE | KEEP_SIZE, size, 5000),
            lambda: unmap(mapped(file, PAGE)),
        ]
        while True:
            random.choice(calls)(), time.sleep(0.0003)

    os.ftruncate(file := rw(f"{A}/file"), size + 9000)
    view, theirs = mapped(file, size), os.open(f"{B}/file", os.O_RDONLY)
    with meanwhile(disturb, A, B):
        for _ in range(5):
            source, data = local_source(size)
            aio.read_all(source, [(ctypes.addressof(view) + at, piece, at) for at in range(0, size, piece)])
            os.fsync(file)
            same(differing(os.pread(theirs, size, 0), data), [])


def one_long_read_fills_a_mapping_while_the_file_is_mapped_and_resized():
    size = 32 * MiB

    def disturb(mount):
        file = rw(f"{mount}/file")
        while True:
            unmap(mapped(file, PAGE)), os.ftruncate(file, size + random.randrange(9000)), time.sleep(0.001)

    os.ftruncate(file := rw(f"{A}/file"), size)
    view, (source, data) = mapped(file, size), local_source(size)
    with meanwhile(disturb, A):
        same(os.preadv(source, [view], 0), size)
    os.fsync(file)
    same(differing(read(f"{B}/file"), data), [])


def in_step():
    """Gives what each of two nodes calls to wait for the other."""
    for node in 0, 1:
        with contextlib.suppress(FileExistsError):
            os.mkfifo(f"turn-{node}")

    def meeting(node):
        ours, theirs = os.open(f"turn-{node}", os.O_RDWR), os.open(f"turn-{1 - node}", os.O_RDWR)
        return lambda: (os.write(theirs, b"."), os.read(ours, 1))

    # A pipe that nobody has open loses its bytes.
    meeting(0)
    return meeting


def two_nodes_read_into_alternate_slices_of_one_mapping():
    meeting = in_step()

    def fill(node):
        view = memoryview(mapped(rw(f"{M[node]}/file"), size))
        source, meet = os.open(f"{M[node]}/source", os.O_RDONLY), meeting(node)
        for at in range(node * piece, size, 2 * piece):
            is_in_step and meet()
            same(os.preadv(source, [view[at : at + piece]], at), piece)

    for piece, is_in_step in (16384, False), (16000, False), (16384, True), (3000, True):
        write(f"{A}/file"), os.truncate(f"{A}/file", size := 200 * piece)
        write(f"{A}/source", data := os.urandom(size))
        on_every_node(fill)
        same((piece, differing(read(f"{B}/file"), data, piece)), (piece, []))


def two_nodes_read_asynchronously_into_alternate_slices_of_one_mapping():
    piece, count, meeting = 1536, 1200, in_step()

    def fill(node):
        view, source, meet = mapped(file := rw(f"{M[node]}/file"), len(data)), os.open("source", os.O_DIRECT), meeting(node)
        for first in range(node * piece, len(data), 16 * piece):
            meet()
            aio.read_all(source, [(ctypes.addressof(view) + at, piece, at) for at in range(first, first + 16 * piece, 2 * piece)])
        os.fsync(file)

    _, data = local_source(piece * count)
    write(f"{A}/file"), os.truncate(f"{A}/file", len(data))
    on_every_node(fill)
    same(differing(read(f"{B}/file"), data, piece), [])


def two_nodes_read_each_others_mapped_files_into_their_own():
    """Each drop would wait for a read that waits for the other drop, and the lease is too long to end that."""
    meeting = in_step()
    for node in 0, 1:
        write(f"{A}/{node}", bytes(PAGE) + b"%d" % node * PAGE)

    def work(node):
        view, source, meet = mapped(rw(f"{M[node]}/{node}"), PAGE), rw(f"{M[node]}/{1 - node}"), meeting(node)
        for _ in range(30):
            meet(), store(view, 0, bytes(PAGE)), os.preadv(source, [view], PAGE), meet()
            same(view[:], b"%d" % (1 - node) * PAGE)

    on_every_node(work)
