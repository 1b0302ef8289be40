"""A mapping is of a twin on the hidden mount. Programs can't tell, unless their mount refuses it."""

import ctypes
import errno
import fcntl
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import aio
from cluster import Child, KEEP_SIZE, M, MiB, PUNCH_HOLE, ZERO_RANGE, checked, eventually, fails, fallocate, libc, pid_of, read
from cluster import same, write
from ends import mount_without_root
from memory import PAGE, load, mapped, rw, store, unmap
from pages import paused
from sizes import send_once

A, B = M[:2]


def signal_from(call, *arguments):
    if (child := os.fork()) == 0:
        call(*arguments), os._exit(0)
    return os.WTERMSIG(os.waitpid(child, 0)[1])


def together(*jobs):
    for child in [Child(*job) for job in jobs]:
        child.result()


def random_calls_on_two_nodes_with_lasting_mappings_match_a_copy_in_memory():
    top, data, sink = 300_000, bytearray(), os.memfd_create("sink")
    print("seed", seed := int(os.environ.get("SHOAL_SEED", "1"))), random.seed(seed)
    nodes = [(file := rw(f"{mount}/file"), rw(f"{mount}/file", os.O_APPEND), mapped(file, 2 * top)) for mount in (A, B)]
    calls = ["write", "append", "store", "store", "load", "load", "read", "send", "truncate", "punch", "zero", "size", "sync"]
    calls += ["beyond-end", "beyond-page", "evict"]

    def put(at, new):
        data.extend(bytes(max(0, at - len(data))))
        data[at : at + len(new)] = new

    for step in range(4000):
        (file, log, view), call = random.choice(nodes), random.choice(calls)
        at, length = random.randrange(top), random.choice([9, 3000, 30000])
        new, old = random.randbytes(length), bytes(data[at : at + length])
        found = old
        match call:
            case "write":
                os.pwrite(file, new, at), put(at, new)
            case "append" if len(data) < top:
                os.write(log, new), data.extend(new)
            case "store" if old:
                store(view, at, new[: len(old)]), put(at, new[: len(old)])
            case "load":
                found = load(view, at, len(old))
            case "read":
                found = os.pread(file, length, at)
            case "send":
                os.lseek(sink, 0, os.SEEK_SET)
                found = os.pread(sink, send_once(sink, file, at, length), 0)
            case "truncate":
                os.ftruncate(file, at), put(at, b"")
                del data[at:]
            case "punch" if old:
                fallocate(file, PUNCH_HOLE | KEEP_SIZE, at, length), put(at, bytes(len(old)))
            case "zero":
                fallocate(file, ZERO_RANGE, at, length), put(at, bytes(length))
            case "beyond-end" if len(data) % PAGE:
                store(view, len(data) | PAGE - 1, b"!")
            case "beyond-page" if step % 4 == 0:
                same((step, signal_from(load, view, len(data) + PAGE - 1)), (step, signal.SIGBUS))
            case "size":
                same((step, os.fstat(file).st_size, os.lseek(file, 0, os.SEEK_END)), (step, len(data), len(data)))
            case "sync":
                os.fsync(file)
            case "evict":
                page_out = 21
                libc.madvise(view, ctypes.c_long(len(view)), page_out)
        assert found == old, f"{call} is wrong at step {step}"
    assert read(f"{B}/file") == data


def atomic_additions_from_two_nodes_all_count():
    write("add.c", b"void add(long *p, long n) { while (n--) { __sync_fetch_and_add(p, 1); for (volatile int i = 0; i < 300; i++); } }")
    subprocess.check_call(["cc", "-O2", "-shared", "-o", "add.so", "add.c"])
    add, each = ctypes.CDLL("./add.so").add, 1_000_000
    write(f"{A}/file", bytes(PAGE))

    def work(mount):
        add(mapped(file := rw(f"{mount}/file"), PAGE), ctypes.c_long(each)), os.fsync(file)

    together(*[(work, mount) for mount in (A, B, A, B)])
    same(int.from_bytes(read(f"{B}/file")[:8], sys.byteorder), 4 * each)


def stores_and_writes_are_kept_while_their_page_is_cut_punched_and_appended_to():
    write(f"{A}/file", b"x" * 5000)
    until = time.monotonic() + 4

    def change(mount, at, by_store):
        file, theirs = rw(f"{mount}/file"), rw(f"{B}/file")
        view = by_store and mapped(file, 2 * PAGE)
        while time.monotonic() < until:
            new = os.urandom(8)
            store(view, at, new) if by_store else os.pwrite(file, new, at)
            time.sleep(0.0003)
            same((os.pread(theirs, 8, at), load(view, at, 8) if by_store else new), (new, new))

    def resize(mount):
        file = rw(f"{mount}/file", os.O_APPEND)
        while time.monotonic() < until:
            os.write(file, b"y" * 700), os.ftruncate(file, random.randrange(5000, 9000))
            fallocate(file, PUNCH_HOLE | KEEP_SIZE, 4600, 9000)

    together(*[(change, mount, 4200 + 8 * i, i < 2) for i, mount in enumerate((A, B, A, B))], (resize, A), (resize, B))


def a_twin_that_changes_hands_shows_no_other_files_bytes_and_loses_no_store():
    def work(who):
        truth, views = dict.fromkeys(range(12), bytes(8)), []
        for name in truth:
            write(f"{A}/{who}-{name}", bytes(2 * PAGE))
        for _ in range(600):
            name, writes = random.randrange(12), random.random() < 0.5
            file = os.open(f"{random.choice((A, A, B))}/{who}-{name}", os.O_RDWR if writes else os.O_RDONLY)
            view = mapped(file, PAGE, mmap.PROT_READ | writes * mmap.PROT_WRITE)
            if random.random() < 0.5:
                same(load(view, 0, 8), truth[name]), unmap(view)
            else:
                views.append((name, writes, view))
            os.close(file)
            for name, writes, view in random.sample(views, min(1, len(views))):
                same(load(view, 0, 8), truth[name])
                if writes:
                    truth[name] = os.urandom(8)
                    store(view, 0, truth[name])
            if len(views) > 3:
                unmap(views.pop(random.randrange(4))[2])

    together(*[(work, who) for who in range(3)])


def every_call_sees_another_nodes_append_beside_a_mapping():
    file, log, copy, sink = rw(f"{A}/file"), rw(f"{B}/file", os.O_APPEND), rw(f"{A}/copy"), os.memfd_create("sink")
    view = mapped(file, MiB)
    calls = [
        lambda at: len(aio.read(file, 1000, at)),
        lambda at: send_once(sink, file, at, 1000),
        lambda at: os.copy_file_range(file, copy, 1000, at, 0),
        lambda at: load(view, at, 1000).count(b"x"),
    ]
    for turn in range(200):
        os.write(log, b"x" * 1000)
        same((turn, calls[turn % 4](turn * 1000)), (turn, 1000))


def sendfile_never_gives_older_bytes_than_a_load_has():
    write(f"{A}/file", bytes(PAGE))

    def count():
        file, theirs = os.open(f"{A}/file", os.O_WRONLY), os.open(f"{B}/file", os.O_RDONLY)
        for number in range(1, 256):
            # The write then waits for its lock, and meanwhile `sendfile` brings back the page that the kernel dropped for it.
            os.pread(theirs, 1, 0), os.pwrite(file, bytes([number]), 0)

    def look():
        view, sink = mapped(file := os.open(f"{A}/file", os.O_RDONLY), PAGE, mmap.PROT_READ), os.memfd_create("sink")
        while (loaded := load(view, 0)) != b"\xff":
            os.lseek(sink, 0, os.SEEK_SET), send_once(sink, file, 0, 1)
            assert (sent := os.pread(sink, 1, 0)) >= loaded, (sent, loaded)

    together((count,), (look,))


def a_syncfs_waits_for_stores_that_the_node_has_not_seen():
    node = pid_of("node-0")
    os.write(file := rw(f"{A}/file"), bytes(PAGE)), os.fsync(file)
    store(mapped(file, PAGE), 0, b"x")
    with ThreadPoolExecutor(1) as pool, paused(node):
        syncing = pool.submit(libc.syncfs, file)
        time.sleep(0.3)
        assert not syncing.done()
    same(syncing.result(), 0)
    os.kill(node, signal.SIGKILL)
    same(os.pread(rw(f"{B}/file"), 1, 0), b"x")


def a_time_that_is_set_after_a_store_stays_and_breaks_no_lease():
    os.write(file := rw(f"{A}/file"), bytes(PAGE))
    store(mapped(file, PAGE), 0, b"x"), signal.signal(signal.SIGIO, signal.SIG_IGN)
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK), os.utime(file, (9, 9)), os.fsync(file)
    same((os.fstat(file).st_mtime, fcntl.fcntl(file, fcntl.F_GETLEASE)), (9, fcntl.F_WRLCK))


def a_program_that_runs_is_known_by_its_own_path():
    shutil.copy("/bin/cat", f"{A}/cat")
    same(subprocess.check_output([f"{B}/cat", "/proc/self/maps"], text=True).splitlines()[0].split()[-1], f"{B}/cat")


def a_mapping_keeps_what_its_descriptor_had_until_it_is_unmapped():
    def is_locked(mount):
        with open(f"{mount}/file", "rb") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    def mapped_and_closed(name):
        shutil.copy("/bin/true", f"{A}/{name}")
        view = mapped(file := rw(f"{A}/{name}"), 2 * PAGE)
        fcntl.flock(file, fcntl.LOCK_EX), os.close(file)
        return view

    view = mapped_and_closed("file")
    for mount in A, B:
        assert is_locked(mount)
        with fails("ETXTBSY"):
            subprocess.call([f"{mount}/file"])
    unmap(view)
    same([is_locked(A), is_locked(B), subprocess.call([f"{B}/file"])], [False, False, 0])

    view = mapped_and_closed("unlinked")
    os.unlink(f"{B}/unlinked"), store(view, 0, b"kept"), checked(libc.syncfs(os.open(A, os.O_RDONLY)))
    same(load(view, 0, 2 * PAGE), b"kept" + read("/bin/true")[4 : 2 * PAGE])


def offered(mount):
    """Which of these work: a private mapping, and shared ones through `O_RDONLY` and `O_RDWR`. The others give `ENODEV`."""
    write(path := f"{mount}/offered", b"o" * PAGE)
    found = []
    for flags, how in (os.O_RDWR, mmap.MAP_PRIVATE), (os.O_RDONLY, mmap.MAP_SHARED), (os.O_RDWR, mmap.MAP_SHARED):
        file = os.open(path, flags)
        try:
            view = mapped(file, PAGE, mmap.PROT_READ, how)
            same(load(view, 0), b"o"), unmap(view), found.append(True)
        except OSError as error:
            same(errno.errorcode[error.errno], "ENODEV"), found.append(False)
        os.close(file)
    os.unlink(path)
    return found


def a_mount_refuses_just_the_mappings_that_it_cannot_keep():
    def on_a_mount(prefix, *options):
        os.makedirs("other", exist_ok=True)
        command = f"{prefix} exec $UNDER shoal mount other --config D/shoal.toml {' '.join(options)}"
        node = subprocess.Popen(["unshare", "--mount", "--propagation", "private", "sh", "-ec", command])
        try:
            eventually(lambda: b"/other " in read(f"/proc/{node.pid}/mountinfo"))
            return offered(f"/proc/{node.pid}/cwd/other")
        finally:
            node.terminate(), node.wait()

    def without_root():
        with mount_without_root():
            return offered("own/mnt")

    no_loop = "mount --bind /dev/null /dev/loop-control;"
    same(offered(A), [True, True, True])
    same(on_a_mount(no_loop), [True, True, False])
    same(on_a_mount(no_loop, "--only-fsync-saves"), [True, True, True])
    same(on_a_mount("UNDER='setpriv --bounding-set -sys_nice';"), [True, True, False])
    same(Child(without_root).result(), [True, False, False])
