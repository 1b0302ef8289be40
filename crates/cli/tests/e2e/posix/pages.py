"""Mapped pages that the kernel can't drop without their node. Each scenario has a network of its own.

No process is started while a node is paused or cut off: it would close our files, and wait.
"""

import ctypes
import errno
import mmap
import os
import re
import resource
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import *
from immutable import IMMUTABLE, set_flags


class Pages:
    """A shared mapping, through node 0, of a file that node 1 wrote. Python would keep its other threads from
    running during a fault, so those that may wait are left to C."""

    def __init__(self, count, tail=b""):
        write(f"{M[1]}/mapped", b"o" * count * mmap.PAGESIZE + tail)
        self.theirs = os.open(f"{M[1]}/mapped", os.O_RDWR)
        os.fsync(self.theirs)
        self.ours = os.open(f"{M[0]}/mapped", os.O_RDWR)
        self.mapping = mmap.mmap(self.ours, 0)
        self.mapping.madvise(mmap.MADV_RANDOM)
        self.address = ctypes.addressof(ctypes.c_char.from_buffer(self.mapping))

    def at(self, page):
        return ctypes.c_void_p(self.address + page * mmap.PAGESIZE)

    def read(self, page):
        ctypes.memmove(into := ctypes.create_string_buffer(1), self.at(page), 1)
        return into.raw

    def store(self, pages):
        for page in pages:
            self.mapping[page * mmap.PAGESIZE] = ord("d")

    def overwrite(self, pages):
        for page in pages:
            os.pwrite(self.theirs, b"n", page * mmap.PAGESIZE)

    def cached(self, pages):
        found = ctypes.create_string_buffer(len(self.mapping) // mmap.PAGESIZE + 1)
        checked(libc.mincore(self.at(0), len(self.mapping), found))
        return [page for page in pages if found[page][0] & 1]

    def ask_for(self, pages, each=1):
        """Returns once a thread waits for each. Unlike a fault, this survives the end of the mount."""
        start_waiting([lambda page=page: libc.madvise(self.at(page), each * mmap.PAGESIZE, mmap.MADV_WILLNEED) for page in pages])


def allow_dirty_bytes(node, count):
    """As on a mount that can't set its own limit. The hidden mount is the one that has no block device."""
    held = subprocess.check_output(f"grep -hs fuse_connection /proc/{node}/fdinfo/* || true", shell=True, text=True)
    (hidden,) = {number for line in held.splitlines() if (number := int(line.split()[1])) < 1 << 20}
    write(f"/sys/class/bdi/0:{hidden}/max_bytes", b"%d" % count)


def start_waiting(calls):
    threads = [threading.Thread(target=call, daemon=True) for call in calls]
    for thread in threads:
        thread.start()
    for thread in threads:
        eventually(lambda: b"fuse" in read(f"/proc/self/task/{thread.native_id}/stack"))


@contextlib.contextmanager
def cut_off(*pids):
    """From everybody. Other processes keep the connections that they have."""
    listed = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
    ports = ", ".join(re.findall(rf":(\d+) +\S+ +users:.*pid=(?:{'|'.join(map(str, pids))}),", listed))
    rules = f"tcp flags & (syn | ack) == syn drop; tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop;"
    cut, heal = (subprocess.Popen(["nft", "-f", "-"], stdin=subprocess.PIPE, text=True) for _ in range(2))
    cut.communicate(f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}")
    try:
        same(cut.returncode, 0)
        yield
    finally:
        heal.communicate("delete table ip cut")


@contextlib.contextmanager
def paused(*pids):
    try:
        for pid in pids:
            pause(pid)
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def pages_among_thousands_of_faults_go_though_their_node_is_paused_at_the_last_moment():
    node, pages, clean = pid_of("node-0"), Pages(8000), range(1, 8000, 400)
    same({pages.read(page) for page in [*clean, 7999]}, {b"o"})
    with cut_off(node), ThreadPoolExecutor(1) as pool:
        pages.ask_for(range(2, 7990, 4))
        writing = pool.submit(pages.overwrite, clean[:1])
        # The warden has begun.
        eventually(lambda: not pages.cached([7999]))
        with paused(node):
            writing.result()
            same(pages.cached(clean), [])
            os.kill(node, signal.SIGKILL)


def a_node_that_is_cut_off_with_thousands_of_faults_keeps_its_mount():
    """They are more than the warden could find by itself."""
    node, pages, clean = pid_of("node-0"), Pages(8000), range(1, 8000, 400)
    same({pages.read(page) for page in clean}, {b"o"})
    with cut_off(node):
        pages.ask_for([first + step for first in clean for step in range(1, 380, 20)], 20)
        pages.overwrite([*clean, 2])
        same(pages.cached(clean), [])
    same({pages.read(page) for page in [*clean, 2]}, {b"n"})


def a_paused_node_with_a_few_faults_keeps_its_mount():
    node, pages, clean, waiting = pid_of("node-0"), Pages(1000), (0, 105, 999), range(100, 900, 20)
    same({pages.read(page) for page in clean}, {b"o"})
    with paused(node):
        pages.ask_for(waiting)
        pages.overwrite([*clean, *waiting])
        same(pages.cached(clean), [])
    same({pages.read(page) for page in [*clean, *waiting]}, {b"n"})


def a_node_that_is_cut_off_with_thousands_of_dirty_pages_loses_the_clean_and_keeps_its_stores():
    """Nobody needs the file meanwhile, so it isn't fenced."""
    node, pages, clean = pid_of("node-0"), Pages(2000), range(0, 2000, 100)
    same({pages.read(page) for page in range(2000)}, {b"o"})
    with ThreadPoolExecutor(2) as pool, cut_off(node):
        pages.store(page for page in range(2000) if page not in clean)
        eventually(lambda: not pages.cached(range(2000)))
        # Neither may overtake the stores, which the kernel takes for written.
        last, synced = pool.submit(pages.read, 1999), pool.submit(os.fsync, pages.ours)
    same((last.result(), synced.result()), (b"d", None))
    same(os.pread(pages.theirs, 2000 * mmap.PAGESIZE, 0)[:: mmap.PAGESIZE], (b"o" + b"d" * 99) * 20)


def stores_that_were_held_behind_a_fence_undo_nothing_and_end_the_mount():
    node, pages, clean = pid_of("node-0"), Pages(2000), range(0, 2000, 100)
    same({pages.read(page) for page in range(2000)}, {b"o"})
    with ThreadPoolExecutor(1) as pool, cut_off(node):
        pages.store(page for page in range(2000) if page not in clean)
        pages.overwrite([*clean, 1, 1999])
        same(pages.cached(clean), [])
        synced = pool.submit(os.fsync, pages.ours)
    assert isinstance(synced.exception(), OSError)
    eventually(lambda: not any(process["alive"] for process in processes() if process["pid"] == node))
    expected = bytes(b"on"[page in (*clean, 1, 1999)] for page in range(2000))
    same(os.pread(pages.theirs, 2000 * mmap.PAGESIZE, 0)[:: mmap.PAGESIZE], expected)


def withhold_write_backs(count, is_warden_heard):
    """The node runs, and is cut off. Its answers to the write-backs don't get out. Gives the error of the next sync."""
    node = pid_of("node-0")
    warden = int(subprocess.check_output(["pgrep", "-P", str(node), "-f", "warden"]))
    allow_dirty_bytes(node, 128 * MiB * count // 6000)
    pages, clean = Pages(count), range(0, count, 100)
    same({pages.read(page) for page in range(count)}, {b"o"})
    with holder_of_answers(node) as hold_answers, cut_off(node, *([] if is_warden_heard else [warden])):
        pages.store(page for page in range(count) if page not in clean)
        hold_answers()
        pages.overwrite(clean)
        same(pages.cached(clean), [])
        if not is_warden_heard:
            # Nobody has waited for the warden, which ends the hidden mount first. The node can't answer this, or hear of its fence.
            same(libc.fstatfs(pages.ours, ctypes.create_string_buffer(256)), -1)
    error = libc.fsync(pages.ours) and errno.errorcode[ctypes.get_errno()]
    eventually(lambda: not any(process["alive"] for process in processes() if process["pid"] == node))
    return error


def a_mount_ends_if_its_pages_cannot_go_though_its_node_runs():
    """No leader gives its warden more time."""
    same(withhold_write_backs(20000, is_warden_heard=False), "ENOTCONN")


def a_mount_ends_if_its_pages_are_too_many_to_go_in_any_time():
    same(withhold_write_backs(20000, is_warden_heard=True), "ENOTCONN")


def a_writer_waits_for_a_long_sweep_and_the_stores_beneath_it_fail():
    """The node hears of its fence, and ends, at about the time of the sync."""
    assert withhold_write_backs(6000, is_warden_heard=True) in ("EIO", "ECONNABORTED", "ENOTCONN")


def fill(mount):
    with fails("ENOSPC"), open(f"{mount}/filler", "ab", buffering=0) as filler:
        while True:
            filler.write(os.urandom(MiB))
    with fails("ENOSPC"), open(f"{mount}/filler", "ab", buffering=0) as filler:
        while True:
            filler.write(os.urandom(4096))


def fill_for_good(mounts):
    """Space comes back as the filler's own commits are merged. So this goes on until a volume at rest takes no more."""
    sizes = []
    while len(sizes) < 3 or len(set(sizes[-3:])) > 1:
        for mount in mounts:
            fill(mount)
            with open(f"{mount}/filler", "rb") as filler:
                os.fsync(filler.fileno())
                size = os.fstat(filler.fileno()).st_size
        eventually(lambda: status()["backlog"]["runs"] == 0)
        sizes.append(size)


def stores_that_were_held_on_a_full_volume_are_kept():
    node, pages = pid_of("node-0"), Pages(2000)
    fallocate(pages.theirs, PUNCH_HOLE | KEEP_SIZE, 0, 1000 * mmap.PAGESIZE), os.fsync(pages.theirs)
    same([pages.read(page) for page in range(2000)], [b"\0"] * 1000 + [b"o"] * 1000)
    fill(M[0]), os.fsync(pages.ours)
    with cut_off(node):
        pages.store(range(2000))
        eventually(lambda: not pages.cached(range(2000)))
    os.fsync(pages.ours), checked(libc.syncfs(pages.ours))
    same(os.pread(pages.theirs, 2000 * mmap.PAGESIZE, 0)[:: mmap.PAGESIZE], b"d" * 2000)


def on_a_full_volume_a_mapped_hole_is_refused_and_other_stores_are_kept():
    pages = Pages(5000)
    fallocate(pages.theirs, PUNCH_HOLE | KEEP_SIZE, 0, mmap.PAGESIZE), os.fsync(pages.theirs)
    with open(f"{M[0]}/holes", "w+b") as file:
        file.truncate(8 * MiB), os.fsync(file.fileno())
        holes = mmap.mmap(file.fileno(), 0)
    holes.madvise(mmap.MADV_RANDOM)
    fill_for_good([M[1], M[0]])
    # The filler may have lacked space for its commits while its node still had sectors for data. These holes take those.
    if (child := os.fork()) == 0:
        holes[:: mmap.PAGESIZE], os._exit(0)
    same(os.WTERMSIG(os.waitpid(child, 0)[1]), signal.SIGBUS)
    if (child := os.fork()) == 0:
        pages.store([0]), os._exit(0)
    same(os.WTERMSIG(os.waitpid(child, 0)[1]), signal.SIGBUS)
    pages.store(range(1, 5000))
    for file in pages.ours, pages.theirs:
        same(os.pread(file, 5000 * mmap.PAGESIZE, 0)[:: mmap.PAGESIZE], b"\0" + b"d" * 4999)
    os.fsync(pages.ours)


def stores_that_were_held_and_failed_fail_the_sync():
    """One of the two files was made immutable while this node was paused. The other's stores are kept."""
    node = pid_of("node-0")
    write(f"{M[1]}/doomed", b"o" * 100)
    doomed = os.open(f"{M[0]}/doomed", os.O_RDWR)
    read(f"{M[1]}/doomed")
    with paused(node):
        set_flags(f"{M[1]}/doomed", IMMUTABLE)
    mapping, pages = mmap.mmap(doomed, 0), Pages(10)
    same({mapping[:1], *map(pages.read, range(10))}, {b"o"})
    with cut_off(node):
        pages.store(range(10))
        mapping[0] = ord("d")
        # With some of its lease left, it would refuse the write-back at once.
        with paused(node):
            time.sleep(4)
        eventually(lambda: not pages.cached(range(10)))
        time.sleep(0.5)
    for call in os.fsync, os.fsync, lambda file: checked(libc.syncfs(file)), os.close:
        with fails("EIO"):
            call(doomed)
    same(read(f"{M[1]}/doomed"), b"o" * 100)
    same(os.pread(pages.theirs, 10 * mmap.PAGESIZE, 0)[:: mmap.PAGESIZE], b"d" * 10)
    with contextlib.suppress(OSError):
        mapping.close()


def a_store_that_was_held_replaces_a_damaged_last_sector():
    node, pages = pid_of("node-0"), Pages(999, mark := os.urandom(100))
    # The others push it out of the node's cache.
    same([pages.read(page) for page in range(999, -1, -1)], [mark[:1]] + [b"o"] * 999)
    disk = os.open("D/store/0/chunk-0000", os.O_RDWR)
    at = read("D/store/0/chunk-0000").index(mark + bytes(100))
    os.pwrite(disk, bytes(100), at)
    with cut_off(node):
        pages.store(range(1000))
        eventually(lambda: not pages.cached(range(1000)))
    os.fsync(pages.ours)
    same(os.pread(pages.theirs, mmap.PAGESIZE, 999 * mmap.PAGESIZE), b"d" + mark[1:])


def a_write_waits_until_another_nodes_stores_are_committed():
    """They wait for the store, and the lease is too long for the warden to help."""
    store, pages = pid_of("store-0"), Pages(10)
    pages.overwrite([9])
    same([pages.read(page) for page in (0, 1, 9)], [b"o", b"o", b"n"])
    os.pread(pages.theirs, 10 * mmap.PAGESIZE, 0)
    # The node now has space for its write-backs.
    pages.store([0]), os.fsync(pages.ours)
    same([pages.read(page) for page in (1, 9)], [b"o", b"n"])
    pages.store([0, 1])
    with ThreadPoolExecutor(1) as pool, paused(store):
        writing = pool.submit(os.pwrite, pages.theirs, b"m" * mmap.PAGESIZE, 9 * mmap.PAGESIZE)
        eventually(lambda: not pages.cached([0, 1, 9]))
        assert not writing.done()
    same((writing.result(), pages.read(9)), (mmap.PAGESIZE, b"m"))
    os.fsync(pages.ours)
    same(os.pread(pages.theirs, 10 * mmap.PAGESIZE, 0)[:: mmap.PAGESIZE], b"ddooooooom")


def the_kernel_holds_no_more_pages_than_the_warden_has_time_for():
    """With this lease that is 1,792 MiB, of which each file takes one besides its pages."""

    def mapped(name, size):
        file = os.open(f"{M[0]}/{name}", os.O_RDWR | os.O_CREAT)
        os.ftruncate(file, size)
        view = mmap.mmap(file, 0)
        os.close(file)
        return view

    def cached(view):
        found = ctypes.create_string_buffer(len(view) // mmap.PAGESIZE)
        checked(libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(view)), ctypes.c_size_t(len(view)), found))
        return sum(byte & 1 for byte in found.raw) * mmap.PAGESIZE

    def held():
        return sum(MiB + size for size in map(cached, views) if size)

    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    views = [mapped(number, mmap.PAGESIZE) for number in range(2000)]
    for view in views:
        view[0] = 1
    assert 1000 * MiB < held() <= 1792 * MiB, held()
    views.append(large := mapped("large", 64 * MiB))
    same(set(large[:: mmap.PAGESIZE]), {0})
    assert cached(large) == 64 * MiB and held() <= 1792 * MiB, held()
    same({read(f"{M[1]}/{number}")[0] for number in range(0, 2000, 97)}, {1})
    same({view[0] for view in views[:300]}, {1})


def no_more_files_are_open_for_reading_than_the_warden_has_time_for():
    resource.setrlimit(resource.RLIMIT_NOFILE, (17000, 17000))
    write(spare := f"{M[0]}/spare", b"kept")
    files = [os.open(f"{M[0]}/{number}", os.O_RDWR | os.O_CREAT) for number in range(16384)]
    for path, flags in (spare, os.O_RDWR | os.O_TRUNC), (f"{M[0]}/new", os.O_CREAT), (M[0], os.O_RDWR | os.O_TMPFILE):
        with fails("ENFILE"):
            os.open(path, flags)
    same((os.path.exists(f"{M[0]}/new"), os.stat(spare).st_size), (False, 4))
    # Neither of these gives the warden more to do.
    write(f"{M[0]}/new", b"new"), read(f"{M[0]}/7")
    os.close(files.pop())

    def reopened():
        with contextlib.suppress(OSError):
            return read(spare)

    same(eventually(reopened), b"kept")


def the_kernel_holds_no_more_acls_than_the_warden_has_time_for():
    """With this lease that is 8,192 files'. The lack of an ACL is kept too."""

    def ask(file):
        with fails("ENODATA"):
            os.getxattr(file, "system.posix_acl_access")

    resource.setrlimit(resource.RLIMIT_NOFILE, (9000, 9000))
    pid, files = pid_of("node-0"), [os.open(f"{M[0]}/{number}", os.O_WRONLY | os.O_CREAT) for number in range(8200)]
    for file in files:
        ask(file)
    pause(pid)
    with ThreadPoolExecutor(1) as pool:
        thread, asking = pool.submit(threading.get_native_id).result(), pool.submit(ask, files[0])
        eventually(lambda: asking.done() or b"fuse" in read(f"/proc/self/task/{thread}/stack"))
        was_kept = asking.done()
        os.kill(pid, signal.SIGCONT)
    asking.result()
    assert not was_kept
