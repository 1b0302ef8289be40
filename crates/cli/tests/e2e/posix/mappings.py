"""Shared mappings on several nodes are one memory."""

import fcntl
import mmap
import os
import signal
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import *
from pages import paused

A, B = M[:2]
PAGE = mmap.PAGESIZE


def mapped(mount):
    file = os.open(f"{mount}/file", os.O_RDWR)
    return file, mmap.mmap(file, 0)


def a_lock_shows_what_its_last_holder_stored_behind_many_dirty_pages():
    last = 2000 * PAGE
    write(f"{A}/file", bytes(last + PAGE))
    (our_file, ours), (their_file, theirs) = mapped(A), mapped(B)
    for turn in range(1, 21):
        ours[:last:PAGE] = bytes([turn]) * 2000
        ours[last]
        fcntl.flock(their_file, fcntl.LOCK_EX)
        theirs[last] = turn
        theirs.flush(last, PAGE), fcntl.flock(their_file, fcntl.LOCK_UN)
        fcntl.flock(our_file, fcntl.LOCK_EX)
        same(ours[last], turn)
        fcntl.flock(our_file, fcntl.LOCK_UN)


def a_counter_under_a_lock_is_never_stale_beside_other_stores():
    last = len(M) * 64 * PAGE
    write(f"{A}/file", bytes(last + PAGE))

    def work(node):
        file, view = mapped(M[node])
        for turn in range(1, 61):
            view[node * 64 * PAGE : (node + 1) * 64 * PAGE : PAGE] = bytes([turn]) * 64
            view[last]
            fcntl.flock(file, fcntl.LOCK_EX)
            view[last] += 1
            view.flush(last, PAGE), fcntl.flock(file, fcntl.LOCK_UN)
        view.flush()

    on_every_node(work)
    same(read(f"{B}/file")[::PAGE], bytes([60] * 64 * len(M) + [60 * len(M)]))


def a_store_never_undoes_another_nodes_write_to_the_same_page():
    write(f"{A}/file", bytes(PAGE))
    (_, view), theirs = mapped(A), os.open(f"{B}/file", os.O_RDWR)
    for turn in range(1, 201):
        view[0] = turn
        os.pwrite(theirs, bytes([turn]), 800), os.fsync(theirs)
        view.flush()
        same(os.pread(theirs, 801, 0)[::800], bytes([turn, turn]))
        # With no `msync`.
        view[1] = turn
        same(os.pread(theirs, 1, 1)[0], turn)


def nodes_store_to_their_own_bytes_of_the_same_pages():
    """With no lock and no `msync`. The first node's counter lies across two pages."""
    places = [PAGE - 4 + 8 * node for node in range(len(M))]
    write(f"{A}/file", bytes(2 * PAGE))

    def work(node):
        (_, view), counter = mapped(M[node]), slice(places[node], places[node] + 8)
        for _ in range(1000):
            view[counter] = (int.from_bytes(view[counter], "big") + 1).to_bytes(8, "big")
            time.sleep(0.0002)
        view.flush()

    on_every_node(work)
    same(read(f"{B}/file")[places[0] :][: 8 * len(M)], (1000).to_bytes(8, "big") * len(M))


def files_with_dirty_pages_are_made_longer_from_all_nodes():
    """A recall waits for dirty pages, those wait for a truncation, and that waits for the other nodes' kernels."""
    write(f"{A}/file", bytes(8 * PAGE)), os.chmod(f"{A}/file", 0o666)

    def work(node):
        file = os.open(f"{M[node]}/file", os.O_RDWR)
        view = mmap.mmap(file, 8 * PAGE)
        with user(1000 + node):
            for turn in range(1, 201):
                view[node::PAGE] = bytes([turn]) * 8
                os.ftruncate(file, (8 + turn) * PAGE + node)
        view.flush()

    on_every_node(work)
    found = read(f"{B}/file")[: 8 * PAGE]
    same([found[node::PAGE] for node in range(len(M))], [bytes([200]) * 8] * len(M))


def sqlite_in_wal_mode_keeps_every_row():
    def connect(mount):
        return contextlib.closing(sqlite3.connect(f"{mount}/db", timeout=120, isolation_level=None))

    def work(node):
        with connect(M[node]) as db:
            for row in range(300):
                db.execute("insert into t values(?)", (row,))

    with connect(A) as db:
        db.executescript("pragma journal_mode=wal; create table t(i)")
    on_every_node(work)
    with connect(B) as db:
        same(db.execute("select count(*) from t").fetchone(), (300 * len(M),))
        same(db.execute("pragma integrity_check").fetchone(), ("ok",))


def many_stores_outlast_six_seconds_with_no_leader():
    """They are more than could be dropped in time, if the kernel let them all stay dirty."""
    servers, pages = [process["pid"] for process in processes() if process["role"] == "server"], 160 * 256
    write(f"{A}/file"), os.truncate(f"{A}/file", pages * PAGE)
    _, view = mapped(A)
    view[::PAGE] = b"\7" * pages
    view.flush()
    view[::PAGE] = b"\10" * pages
    try:
        for server in servers:
            pause(server)
        time.sleep(6)
    finally:
        for server in servers:
            os.kill(server, signal.SIGCONT)
    view.flush()
    same(read(f"{B}/file")[::PAGE].count(8), pages)


def a_store_to_bytes_that_were_punched_is_kept():
    write(f"{M[0]}/file", b"o" * 8192)
    view = mmap.mmap(file := os.open(f"{M[0]}/file", os.O_RDWR), 0)
    view[0] = ord("a")
    fallocate(file, PUNCH_HOLE | KEEP_SIZE, 100, 3)
    view[101] = ord("b")
    view.flush()
    same(read(f"{M[1]}/file")[:104], b"a" + b"o" * 99 + b"\0b\0o")


def a_read_into_a_mapping_outlasts_an_open():
    """The read is from another mount, so the mapping's node knows nothing of it."""
    write(f"{M[0]}/file", bytes(4096)), write(f"{M[1]}/source", b"x" * 4096)
    view, node = mmap.mmap(os.open(f"{M[0]}/file", os.O_RDWR), 0), pid_of("node-1")
    os.fsync(source := os.open(f"{M[1]}/source", os.O_RDONLY)), view[0]
    # Or the `open` could need a lock that the paused node has.
    reopen = f"/proc/self/fd/{os.open(f'{M[0]}/file', os.O_PATH)}"
    with ThreadPoolExecutor(1) as pool, paused(node):
        thread, reading = pool.submit(threading.get_native_id).result(), pool.submit(os.preadv, source, [view], 0)
        eventually(lambda: b"fuse_direct_io" in read(f"/proc/self/task/{thread}/stack"))
        os.open(reopen, os.O_RDONLY)
    same((reading.result(), view.flush(), read(f"{M[0]}/file")), (4096, None, b"x" * 4096))


def reads_into_a_mapping_outlast_another_nodes_reads():
    def keep_reading():
        theirs = os.open(f"{M[1]}/file", os.O_RDONLY)
        while True:
            os.pread(theirs, 1, 0), time.sleep(0.005)

    size, piece = 6 * MiB, 1536 << 10
    write(f"{M[0]}/file", bytes(size)), write(f"{M[0]}/source", data := os.urandom(size))
    reader, source = Child(keep_reading), os.open(f"{M[0]}/source", os.O_RDONLY)
    try:
        view = memoryview(mmap.mmap(file := os.open(f"{M[0]}/file", os.O_RDWR), 0))
        for at in range(0, size, piece):
            same(os.readv(source, [view[at : at + 5000], view[at + 5000 : at + piece]]), piece)
        os.fsync(file)
    finally:
        reader.kill()
    found = read(f"{M[1]}/file")
    same([at for at in range(0, size, 4096) if found[at : at + 4096] != data[at : at + 4096]], [])


def a_copy_that_ends_within_a_page_is_whole():
    write(f"{M[0]}/source", data := os.urandom(2 * MiB + 100))
    source, target = os.open(f"{M[0]}/source", os.O_RDONLY), os.open(f"{M[0]}/target", os.O_RDWR | os.O_CREAT)
    for size, offset in (0, 0), (3 * MiB, 0), (3 * MiB, 7):
        os.ftruncate(target, 0), os.ftruncate(target, size)
        same(os.copy_file_range(source, target, 4 * MiB, 0, offset), len(data))
        assert read(f"{M[1]}/target") == (bytes(offset) + data).ljust(size, b"\0")
