"""`flock` and `fcntl` locks. Through different mounts, one process is as many different owners."""

import concurrent.futures
import fcntl
import itertools
import mmap
import random
import sqlite3
import struct
import threading
from fcntl import F_GETLK, F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_SETLK, F_SETLKW, F_UNLCK, F_WRLCK
from fcntl import LOCK_EX, LOCK_NB, LOCK_SH, LOCK_UN, flock

from cluster import *

libc.mmap.restype = ctypes.c_long


def opened(node, flags=os.O_RDWR):
    return os.open(f"{M[node]}/file", flags | os.O_CREAT)


def lock(fd, command, kind, start=0, length=0):
    """Gives the kind, start, length and process that the kernel left in the argument."""
    kind, _, *rest = struct.unpack("hhqqi", fcntl.fcntl(fd, command, struct.pack("hhqqi", kind, 0, start, length, 0)))
    return kind, *rest


def is_free(fd):
    return lock(fd, F_GETLK, F_WRLCK)[0] == F_UNLCK


def is_waiting(child):
    """Whether it is blocked in `flock` or `fcntl`, the only calls that these children make on a mount."""
    return read(f"/proc/{child.pid}/wchan") == b"request_wait_answer" and os.path.exists(f"opened-{child.pid}")


def waiter(node, wait):
    def run():
        fd = opened(node)
        write(f"opened-{os.getpid()}")
        return wait(fd)

    child = Child(run)
    eventually(lambda: is_waiting(child))
    return child


def random_locks_match_a_local_file():
    """Six descriptions on three nodes, and six of a local file, get the same calls."""
    ours = [opened(i % 3) for i in range(6)]
    local = [os.open("local", os.O_RDWR | os.O_CREAT) for _ in ours]
    dice, refusals = random.Random(1), 0

    def granted(call, *arguments):
        try:
            call(*arguments)
            return True
        except BlockingIOError:
            return False

    for step in range(3000):
        who, start, length = dice.randrange(6), dice.randrange(60), dice.randrange(12)
        kind, how = dice.choice([(F_RDLCK, LOCK_SH), (F_WRLCK, LOCK_EX), *[(F_UNLCK, LOCK_UN)] * 3])
        calls = [
            lambda fd: granted(lock, fd, F_OFD_SETLK, kind, start, length),
            lambda fd: granted(flock, fd, how | LOCK_NB),
            # Which of several readers is named is not specified, so this asks about one byte's writer.
            lambda fd: lock(fd, F_OFD_GETLK, F_RDLCK, start, 1)[:3],
        ]
        for call in calls:
            found = call(ours[who])
            same((step, found), (step, call(local[who])))
            refusals += found is False
        if dice.random() < 0.05:
            os.close(ours[who]), os.close(local[who])
            ours[who], local[who] = opened(who % 3), os.open("local", os.O_RDWR)
    assert refusals > 300


def locks_end_with_their_process_or_description():
    here, there = opened(0), opened(1)
    lock(here, F_SETLK, F_WRLCK, 10, 5)
    same(Child(lambda: lock(opened(0), F_GETLK, F_RDLCK)).result(), (F_WRLCK, 10, 5, os.getpid()))
    same(lock(there, F_GETLK, F_RDLCK), (F_WRLCK, 10, 5, 0))
    os.close(opened(0))
    assert is_free(there), "closing any descriptor ends a process's locks"

    lock(here, F_OFD_SETLK, F_WRLCK)
    os.close(opened(0)), os.close(os.dup(here))
    assert not is_free(there), "but not a description's"
    os.close(here)

    # The kernel reports a last close after it has returned.
    takes = [lambda fd: flock(fd, LOCK_EX | LOCK_NB), lambda fd: lock(fd, F_OFD_SETLK, F_WRLCK)]
    for take, i in itertools.product(takes, range(500)):
        fd = opened(i % 2)
        take(fd)
        os.close(fd)
    for take, i in itertools.product([*takes, lambda fd: lock(fd, F_SETLK, F_WRLCK)], range(20)):
        holding(lambda: take(opened(i % 2))).kill()

    os.unlink(f"{M[0]}/file")
    unflushed, there = opened(0, os.O_WRONLY | os.O_EXCL), opened(1)
    lock(unflushed, F_SETLK, F_WRLCK)
    assert not is_free(there)
    os.close(unflushed)
    assert is_free(there)


def ingest():
    """After this, the thread's descriptors from `O_EXCL | O_WRONLY` were once closed without a word to the node."""
    for _ in range(64):
        os.close(opened(0, os.O_WRONLY | os.O_EXCL)), os.unlink(f"{M[0]}/file")


def closing_any_descriptor_of_a_new_file_ends_its_locks():
    for is_ingesting, through_another in itertools.product([False, True], repeat=2):
        is_ingesting and ingest()
        made, there = opened(0, os.O_WRONLY | os.O_EXCL), opened(1)
        lock(locked := opened(0) if through_another else os.dup(made), F_SETLK, F_WRLCK)
        assert not is_free(there)
        os.close(made)
        assert is_free(there)
        os.close(locked), os.unlink(f"{M[0]}/file")


def kept_by_a_mapping(fd):
    """Closes the descriptor. Gives a function that ends its description, which doesn't wait for the node as `close` does."""
    checked(address := libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_PRIVATE, fd, ctypes.c_long(0)))
    os.close(fd)
    return lambda: same(libc.munmap(ctypes.c_void_p(address), 4096), 0)


def a_refusal_waits_for_the_holder_to_hear_of_a_close():
    holder = pid_of("node-0")
    here = opened(0)
    flock(here, LOCK_EX)
    last_close = kept_by_a_mapping(here)
    os.stat(f"{M[1]}/file")
    pause(holder)
    last_close()
    attempt = waiter(1, lambda fd: flock(fd, LOCK_EX | LOCK_NB))
    os.kill(holder, signal.SIGCONT)
    attempt.result()


def no_lock_call_overtakes_a_close_that_the_kernel_has_held_back():
    """More descriptions end at once than the kernel will tell of, and the last of them has a lock."""
    holder, most = pid_of("node-0"), int(read("/sys/module/fuse/parameters/max_user_bgreq"))

    def keep(count):
        for _ in range(count):
            kept_by_a_mapping(os.open(f"{M[0]}/other", os.O_RDONLY))

    write(f"{M[0]}/other")
    takes = [lambda fd: flock(fd, LOCK_EX | LOCK_NB), lambda fd: lock(fd, F_OFD_SETLK, F_WRLCK)]
    for node, take, is_covered in (0, takes[0], False), (1, takes[1], False), (1, takes[0], True):
        crowd = [holding(lambda: keep(most // 4 + 1000)) for _ in range(4)]
        take(here := opened(0))
        last_close, again = kept_by_a_mapping(here), opened(node)
        is_covered and checked(libc.mount(b"none", M[0].encode(), b"tmpfs", 0, None))
        pause(holder)
        for child in crowd:
            child.kill()
        last_close()
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            thread, attempt = pool.submit(threading.get_native_id).result(), pool.submit(take, again)
            eventually(lambda: read(f"/proc/self/task/{thread}/wchan") == b"request_wait_answer")
            os.kill(holder, signal.SIGCONT)
            error = attempt.exception()
        is_covered and checked(libc.umount2(M[0].encode(), 2))  # MNT_DETACH
        same((node, is_covered, error), (node, is_covered, None))
        os.close(again)


def a_wait_ends_with_the_lock_a_signal_or_a_deadlock():
    def interrupted(fd):
        signal.signal(signal.SIGUSR1, lambda *_: 1 / 0)
        with contextlib.suppress(ZeroDivisionError):
            return flock(fd, LOCK_EX)
        return "interrupted"

    here = opened(0)
    flock(here, LOCK_EX)
    patient, signalled = waiter(1, lambda fd: flock(fd, LOCK_SH)), waiter(1, interrupted)
    waiter(0, lambda fd: flock(fd, LOCK_EX)).kill()
    os.kill(signalled.pid, signal.SIGUSR1)
    same(signalled.result(), "interrupted")
    assert patient.is_running()
    flock(here, LOCK_SH)
    patient.result()

    def cross(node):
        fd = opened(node)
        lock(fd, F_SETLK, F_WRLCK, node, 1)
        write(f"holds-{node}")
        eventually(lambda: os.path.exists(f"holds-{1 - node}"))
        try:
            return lock(fd, F_SETLKW, F_WRLCK, 1 - node, 1) and 0
        except OSError as error:
            return error.errno

    same(sorted(on_every_node(cross)), [0, errno.EDEADLK])


def locks_and_waits_outlast_the_leader():
    here, there = opened(0), opened(1)
    flock(here, LOCK_EX)
    lock(here, F_SETLK, F_WRLCK, 0, 100)
    lock(here, F_SETLK, F_RDLCK, 0, 40)
    waiting = waiter(1, lambda fd: flock(fd, LOCK_EX))
    for _ in range(2):
        kill_leader()
        same(lock(there, F_GETLK, F_RDLCK), (F_WRLCK, 40, 60, 0))
        assert waiting.is_running()
    os.close(here)
    waiting.result()

    # With no server at all, a wait can still be given up.
    flock(there, LOCK_EX)
    waiting = waiter(0, lambda fd: flock(fd, LOCK_EX))
    servers = [process for process in processes() if process["role"] == "server"]
    for server in servers:
        os.kill(server["pid"], signal.SIGKILL)
    waiting.kill()
    shoal("restart", "--dir", "D", servers[0]["name"])
    assert Child(lambda: is_free(opened(0))).result()


def a_node_that_dies_leaves_or_is_fenced_loses_its_locks():
    here, pids = opened(0), [pid_of(f"node-{i}") for i in range(4)]
    for node, end, how in [(1, signal.SIGKILL, LOCK_NB), (2, signal.SIGTERM, 0)]:
        holder = holding(lambda: flock(opened(node), LOCK_EX))
        os.kill(pids[node], end)
        flock(here, LOCK_EX | how)
        flock(here, LOCK_UN)
        holder.kill()

    # It has no changes to lose, and nothing but the file lock that anybody needs.
    paused = opened(3)
    flock(paused, LOCK_EX)
    pause(pids[3])
    flock(here, LOCK_EX)
    os.kill(pids[3], signal.SIGCONT)
    with contextlib.suppress(OSError):
        os.write(paused, b"as if it held the lock")
    eventually(lambda: b"held file locks" in read("D/log/node-3.log"))
    same(read(f"{M[0]}/file"), b"")


def four_nodes_raise_a_counter_while_leaders_die():
    def count(node):
        fd, mine = opened(node), 0
        while mine < 100 or not os.path.exists("enough"):
            flock(fd, LOCK_EX)
            os.pwrite(fd, b"%10d" % (int(os.pread(fd, 10, 0)) + 1), 0)
            flock(fd, LOCK_UN)
            mine += 1
        return mine

    write(f"{M[0]}/file", b"%10d" % 0)
    counters = [Child(count, node) for node in range(4)]
    for _ in range(2):
        reached = int(read(f"{M[0]}/file"))
        eventually(lambda: int(read(f"{M[0]}/file")) > reached + 100)
        kill_leader()
    write("enough")
    total = sum(counter.result() for counter in counters)
    same([int(read(f"{mount}/file")) for mount in M], [total] * 4)


def sqlite_is_updated_from_four_nodes():
    def connect(node):
        return sqlite3.connect(f"{M[node]}/db", timeout=120, isolation_level=None)

    def insert(node):
        db = connect(node)
        for i in range(60):
            db.execute("begin immediate")
            db.execute("insert into row values (?, ?, randomblob(3000))", (node, i))
            db.execute("update total set rows = rows + 1")
            db.execute("rollback" if i % 6 == 0 else "commit")
            same(db.execute("select count(*) - (select rows from total) from row").fetchall(), [(0,)])

    # Left to the collector, it could be closed in a child, where its descriptor's number is another connection's.
    with contextlib.closing(connect(0)) as first:
        first.executescript(
            "create table row (node, i, filler, primary key (node, i)); create table total as select 0 as rows"
        )
    on_every_node(insert)
    same(connect(1).execute("pragma integrity_check").fetchall(), [("ok",)])
    rows = connect(2).execute("select node, i from row order by 1, 2").fetchall()
    same(rows, [(node, i) for node in range(4) for i in range(60) if i % 6])
